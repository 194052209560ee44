# `simulate` served requests beyond the context limit

**Found** as a lead of the independent tests of 022d613, without a script.

**Symptom.** With a limit of 8, from the scenario or from the model, a simulated request of 9 tokens finished. The API answers it with 400.
Workloads shorten most requests, but not a fixed prompt, and they do not know the model's limit.

**Cause.** Only the HTTP parser checked the limit, and simulated clients call the stream manager directly.

**Fix.** The simulated transport rejects such a request with `context_length_exceeded`. Both take the limit from `get_context_limit`.

**Test.** `tests/bench/test_simulated_transport.py`. Both cases failed before the fix.
