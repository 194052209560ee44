# Open: a delegation restarts a first prefill's progress timeout

**Found by** the author of the delegation, after an older test failed for a related case.

A first prefill must end in an error after 10 s without progress. If it has stalled for 6 s and its station then loses every link, another station starts a
generation with a new timeout of 8.5 s. The error comes after about 15 s (calculated). No token is wrong or lost, and a stream with a saved token keeps its connection's deadline.

**Possible fix.** `GenerationRequest` and `StreamRelease` carry the time since the last progress, and the next `StallDetector` starts from it.

**Test.** `test_stalled_first_prefill_fails_within_10_s_across_a_delegation` in `tests/faults/test_bad_weather.py`, an expected failure.
