# A key's batch blocked its own requests

**Found by** two independent testers, on real processes. With `max_streams = 1` and a running batch, default and priority requests got `rate_limit_exceeded`.

**Cause.** Flex streams counted against every request of their key, and a request at that limit preempted nothing.

**Fix.** They count only against flex requests. Once another request has a slot and the key exceeds its limit, one of its flex streams ends, at any station. Ending it first was not built, because the request may still be refused. The first version compared the limit at once, with counts up to 0.5 s old. Another tester's back-to-back requests at two stations then ended a flex stream needlessly in 10 of 10 rounds, so the comparison now follows 0.75 s later. The cost is one stream over the limit until then. Both testers' cases now get 200 (measured).

**Tests.** `test_flex_streams_yield_their_keys_max_streams` and `test_finished_stream_of_another_station_ends_no_flex_stream` in `tests/station/test_preemption.py`.
