# The earlier probe discards a prefill's rows after a pause of about 6.5 s

**Open.** A regression of 9d6eca8, on fixed lanes.

**Found by** the independent core test of our fixes, on real processes. On `small`, both members of a lane's first stage were paused for 6.6 s, 11 s into a prompt of 600 tokens.
The request got `generation_stalled` in 2 of 2 attempts, and no error in 2 of 2 before 9d6eca8. A pause of 3 s caused no error. The error is retryable, and the resume finishes.

**Cause.** The probe after 2 s without progress starts the failover 3.4 s after the pause begins, instead of 6.3 s. The new lane's copy from the paused stage times out 3.1 s later,
although 2 s of the progress timeout remain. Every position is then computed again, and repeated work is no progress. Before, the copy was still waiting when the members returned.

**No fix was attempted**, for lack of time. One candidate is to retry the copy until near the progress timeout if positions have finished.
9d6eca8 stays, because [the bug that it fixed](bug-partitioned-fixed-lane.md#the-first-prompt-after-a-partition-still-stalled), stalls of every first request after a partition, is more frequent.

**Test.** `test_prefill_continues_after_a_pause_of_its_first_stage` in `tests/station/test_incomplete_lanes.py`, an expected failure.
Its case has no error with a pause of 3 s, or with the earlier probe disabled (`PROBE_DELAY_S` of 99).
