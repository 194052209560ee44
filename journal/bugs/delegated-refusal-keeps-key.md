# Another station's refusal keeps the request's `Idempotency-Key`

**Found by** the [independent test of stored data](../data-check.md), in 3 of 3 attempts on real processes.

Two stations have no link, and each gets a request of a key with `max_streams = 1`. The third station refuses one with `rate_limit_exceeded`, and its client gets a 429 without a stream id.
Another body with that `Idempotency-Key` then gets a 422 until the retention ends. The API promises that a refusal leaves the key free. No token is wrong or lost.

**Cause.** On `NO_LINK`, `StreamCreation` claims the key and confirms the claim before the other station has admitted the stream. By the code, every refusal of that station has this effect, `overloaded` too.

**Fix.** The claim stays pending until the client gets the stream's id. Another body can already take over a pending claim.

**Test.** `test_refusal_by_another_station_leaves_the_key_free` in `tests/station/test_repeated_requests.py`, which failed before that.
