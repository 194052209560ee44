# The stop check did not count an unstarted chunk as an input

**Found by** band fault seeds 231, 355 and 991.

**How it showed.** The simulator's [check of prefill stops](../compiled-stop.md) reported a chunk as complete 4.9, 4.3 and 23.9 ms too early. The reports were false, and the stops were charged correctly.

**Cause.** After a new plan, a satellite computed a chunk from task 0, while the earlier worker's result of task 0 for the same position arrived.
Of several inputs, the check assumes the least work at the time of the earliest. It did not record inputs of task 0, so it took the later arrival as the start.
In seed 355 the operation was charged 55.8 ms for tasks 0 to 2, and ran that long. The check required the 37.4 ms of tasks 1 and 2 in the 33.1 ms after the arrival.

**Fix.** The check records the unstarted positions that a satellite receives, or cuts as a plan's first worker. They follow the rule of all other inputs: one that was used, or sent under the present plan, does not count.

**Not chosen.** Starting at the run's opening whenever the satellite is the worker of task 0, which would also pass an early result for a position that it never had.

**Tests.** `test_unstarted_chunk_may_be_the_input_when_an_earlier_workers_result_arrives` in `tests/bands/test_stop_check.py` failed before.
`test_other_or_used_unstarted_chunk_allows_no_earlier_start` covers the cases that must still fail.
