# The earlier probe discards a prefill's rows after a pause of about 6.5 s

A regression of 9d6eca8, on fixed lanes.

**Found by** the independent core test of our fixes, on real processes. On `small`, both members of a lane's first stage were paused for 6.6 s, 11 s into a prompt of 600 tokens.
The request got `generation_stalled` in 2 of 2 attempts, and no error in 2 of 2 before 9d6eca8. A pause of 3 s caused no error. The error is retryable, and the resume finishes.

**Cause.** The probe after 2 s without progress starts the failover 3.4 s after the pause begins, instead of 6.3 s. The new lane's copy from the paused stage times out 3.1 s later,
although 2 s of the progress timeout remain. Every position is then computed again, and repeated work is no progress. Before, the copy was still waiting when the members returned.

**Fix.** The copy is repeated once if computing the missing rows again, at the rate measured for them, would end in the progress timeout.
9d6eca8 stays, because [the bug that it fixed](partitioned-fixed-lane.md#the-first-prompt-after-a-partition-still-stalled) is more frequent.

**A failed attempt.** The first version repeated the copy until the timeout, and used the lane's forecast, which is too pessimistic here.
In the simulator, killing the stage 4 to 5.5 s into a prompt then gave an error instead of a token, and later kills cost 8.5 s more.

**Cost.** If the stage is dead, a prompt that gets the error anyway finishes 3 s later (simulated).

**Test.** `test_prefill_continues_after_a_pause_of_its_first_stage` in `tests/station/test_incomplete_lanes.py` was an expected failure. The test after it covers the dead stage.
**Rerun:** on real processes, pauses of 6.6 s and 7.5 s gave no error.
