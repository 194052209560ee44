# A prefill worker's quick restart stalled or slowed its prompt

**Found by** a tester, on real processes of `small` with bands.

**How it showed.** A worker was killed for 0.2 s. With one pipeline, 3 of 3 prompts ended with `generation_stalled`. With four, a prompt of 2,000 tokens took 47 to over 103 s instead of 15.

**Cause.** The worker returned before the scheduler replaced it, and took the next plan for a new run. Its layer never counted as lost, so the job restarted for its missing rows.
Its queued chunks came back [one at a time](burst-of-lost-chunks.md).

**Fix.** A plan that is repeated, for silence or for the lease, says so. A worker that has no run for it replies with `HolderAbsent`.
The station records that worker as lost and leaves it in the plan, so it gets its chunks again and rebuilds its rows as a replacement would.

**Not chosen.** Reporting the worker as a suspect. A worker whose first plan was lost gives the same reply, and one lost chain would make all its later workers unusable.

**Cost.** One field in `PrefillPlan`. After a lost first plan, each worker that missed it causes one more plan and a resend of its chunks.

**Limits.** Detection takes 2 s without reports. If the first plan after the restart is one that replaces workers, the restart stays undetected.

**Test.** `test_worker_that_restarts_undetected_costs_only_its_layer` in `tests/faults/test_lost_workers.py`. Without the fix, two of its cases end with `generation_stalled`,
and the one with two pipelines ends 23.9 s after the kill instead of 10.2 s (simulated). The case of the first worker passed before. The tester's scripts were not rerun by the fix's author.
