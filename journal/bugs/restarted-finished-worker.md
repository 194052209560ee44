# The quick restart of a worker that had finished its layer stalled its prompt

**Found by** a tester, on real processes of `small` with bands, after [the fix for unfinished workers](restarted-worker.md).

**How it showed.** A worker that had finished its layer of a prompt of 150 tokens was killed for 0.2 s. 2 of 2 such prompts ended with `generation_stalled`, and took 23 to 24 s.

**Cause.** Only a repeated plan reveals a restart. The later layers kept reporting, so no plan was repeated before the lane's copy of that layer failed. A new job then repeated all layers.
The station also ignored a worker's `HolderAbsent` while the lane copied.

**Fix.** A holder whose copy fails names the layers that every source has refused. If a member does so after the prefill, the open job counts those layers' workers as lost and as their own replacements.
A copy that fails by a timeout restarts the job at once, as before.

**Failed attempts.** 46b213b repeated the plan after any failed copy, and waited 0.6 s for a `HolderAbsent`. `test_repeated_work_ends_in_an_error[bands-RowsReply]` then got no error within its 11.5 s, so it was reverted.
Its first test passed without the fix: that prefill lasted over 10 s, so the lease renewal revealed the restart.

**Cost.** One message type, which only a failed copy sends.

**Limits.** The job restarts as before if that message is lost or overtaken, or if the job has already rebuilt that layer once.

**Test.** `test_finished_worker_that_restarts_undetected_costs_only_its_layer` in `tests/faults/test_lost_workers.py`. Without the fix, both cases start a second job.
