# A delegation restarted a first prefill's progress timeout

**Found by** the author of the delegation, after an older test failed for a related case.

A first prefill must end in an error after 10 s without progress. If it had stalled for 6 s and its station then lost every link, another station started a
generation with a new timeout of 8.5 s. The error came after about 15 s (calculated). No token was wrong or lost.

**Fix.** The client's station keeps one timeout across all generations of a delegated stream, and the generating station tells it of each advance (`GenerationProgress`).
Positions that the new generation computes again count as an advance, once for each station.

**Rejected.** Passing the elapsed time to the next generation misses its wait for admission, of up to 6 s, and a delegate that is lost.

**Tests.** `test_stalled_first_prefill_fails_within_10_s_across_a_delegation` and `test_delegated_first_prefill_that_advances_outlasts_10_s` in `tests/faults/test_bad_weather.py`.
