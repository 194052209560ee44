# A key's batch blocked its own requests

**Found by** two independent testers, on real processes. With `max_streams = 1` and a running batch, default and priority requests got `rate_limit_exceeded`.

**Cause.** Flex streams counted against every request of their key, and a request at that limit preempted nothing.

**Fix.** They count only against flex requests. Once another request has a slot and the key exceeds its limit, one of its flex streams ends, at any station. Ending it first was not built, because the request may still be refused. The cost is one stream over the limit while the request waits for its slot. Both testers' cases now get 200 (measured).

**Tests.** `test_flex_streams_yield_their_keys_max_streams` in `tests/station/test_preemption.py`.
