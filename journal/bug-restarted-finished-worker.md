# The quick restart of a worker that had finished its layer stalls its prompt (open)

**Found by** a tester, on real processes of `small` with bands, after [the fix for unfinished workers](bug-restarted-worker.md).

**How it showed.** A worker that had finished its layer of a prompt of 150 tokens was killed for 0.2 s. 2 of 2 such prompts ended with `generation_stalled`, and took 23 to 24 s.

**Cause.** Only a repeated plan reveals a restart. The later layers kept reporting, so no plan was repeated before the lane's copy of that layer failed. A new job then repeated all layers.
The station also ignored a worker's `HolderAbsent` while the lane copied.

**A fix that is reverted** (46b213b). When the lane cannot get the rows of an open job, the station repeats the plan, once per version, and waits 0.6 s before it restarts the job.
It accepts `HolderAbsent` while the lane copies, so the job rebuilds only that layer.

**Failed attempt.** The first test passed without the fix: its prefill lasted over 10 s, so the lease renewal revealed the restart.

**Cost.** A copy that fails for another reason costs one more plan, and restarts its job 0.6 s later.

**Limits.** If that plan or the reply is lost or takes over 0.6 s, the job restarts as before.

**Test.** `test_finished_worker_that_restarts_undetected_costs_only_its_layer` in `tests/faults/test_lost_workers.py`. Without the fix, both cases start a second job.
With it, the tester's script had no error in 3 of 3 prompts. The two that hit a finished worker took 12.4 and 13.0 s.

**Why it is reverted.** With that fix, `test_repeated_work_ends_in_an_error[bands-RowsReply]` got no error within its 11.5 s, probably because of the added wait. That limit stays, and the new test is an expected failure.
