# Fixed: a lower context limit refused the repeat of a saved request

**Found by** the [independent test of stored data](../data-check.md), for 10 of 10 streams in two runs on real processes.

After a restart with `service.context_limit = 512`, a repeated POST of a finished stream of over 1,000 tokens gets `context_length_exceeded`, although its body and `Idempotency-Key` are unchanged.
A GET by id replays it, and the POST works again under the earlier limit. A client that never received the id cannot read the reply for which it is billed.

**Cause.** The parser applies the limit before any lookup of the key. Whether earlier releases did the same was not tested.

**Fix.** That refusal first looks the key up. If the saved request has the same body, the repeat is parsed under the model's own limit.
Using the saved request alone, as `/v1/responses` does, would have dropped every choice but the first.

**Test.** `test_repeat_returns_the_saved_stream_under_a_lower_context_limit` in `tests/station/test_repeated_requests.py`.
