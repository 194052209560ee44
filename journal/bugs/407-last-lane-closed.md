# Bug 407: a repair, a drain or a rollout closed the last working lane

**Found by** the independent operations test. Each of the three stopped all service.

**Cause.** Each had its own idea of the other lanes. Repairs ignored drains, drains ignored phases and failures, and rollouts ignored failures.

**Fix.** All three call `list_serving_lanes`, which counts phases, drains, prepared plans and satellites that are silent or lack blocks.

- A drain's write is conditional on the lanes' revisions, and the leader's writes on the drains and the rollout, so two of them cannot each close a lane at once.
- A repair or an expert move gives no blocks to a drained satellite.
- The controller notices a failure after up to 20 s. So a rollout polls another lane before it empties one, and again before it deletes blocks.
- An emptying lane reopens when the others stop serving.
- A drain also needs a station that runs. It had counted killed ones.

**Tests.** `tests/control/test_lane_closing.py`. The rollout and repair cases fail on 022d613. The drain case calls a new function, so only its
reproduction script shows the old behavior. No test races a drain against the leader.

**Rerun.** The reproduction scripts `repair_onto_drained_satellite`, `drain_during_rollout_leaves_no_lane` and `rollout_closes_only_working_lane` exit 0.

**Cost.** A lane's switch waits for up to two rounds of polls. More drains are refused, and a SIGTERM whose drain is refused stops its host at once.
