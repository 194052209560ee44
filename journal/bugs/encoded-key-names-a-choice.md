# An encoded `Idempotency-Key` returned another request's choice

**Found by** an independent tester. The key `ID%0A1` with `X-Idempotency-Key-Encoding: percent` returned choice 1 of an earlier request of the same API key.

**Cause.** The keys of choices and batch lines have a newline, because no header can. The percent encoding came later, and could.

**Fix.** A key that decodes to a newline gets a 400, at stations and at the gateway, which never produces one. Another form for derived keys would have lost those that are saved.
Mapping the newline to another character would have started a new stream in silence for a repeat of such a key from an earlier release.

**Test.** `test_encoded_key_cannot_name_the_choice_of_another_request`. **Rerun:** the tester's script exits 0.
