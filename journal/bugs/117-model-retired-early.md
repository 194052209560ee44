# Bug 117: streams got `model_changed` too early

**Found by** the independent operations test, in two ways. The regained lease was a lead of the same test.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A reconnect of 3 s beside a drained lane | The controller counted the drained lane as another lane of the old model, and switched the last working one without the grace period | Lanes that cannot serve switch first, by the rule of [bug 407](407-last-lane-closed.md) |
| Resumes that were refused meanwhile | Only running streams counted as use of a model | A station reports every request for the old model as use of its last lane |
| 32 later deploys | The record kept 32 models, and a replay needed its model there | The keys of [bug 109](109-restore-after-rollout.md) are never deleted |
| A leader that lost and regained its lease | Its grace period continued through the time in which it had not looked at the reports | The period restarts after a gap of 4 s between its ticks |

Not chosen: only giving the last working lane the grace period. Stations know of drains but not of failures, so they would close that lane
in favor of a failed one.

**Tests.** `test_stream_keeps_its_model_beside_a_drained_lane`, on both layouts, and `test_grace_period_restarts_when_a_leader_regains_its_lease` in
`tests/control/test_lane_closing.py`, and `tests/control/test_model_history.py`. All fail on 022d613. The lease case was shown only in the simulator.

**Rerun.** The reproduction scripts `drained_satellite_retires_model_early` and `model_history_overflow_loses_streams` exit 0.

**Cost.** The store keeps one small key for every model ever deployed. If the old model's last lane is drained, a client that keeps retrying
delays the end of the rollout until it stops or the drain ends.
