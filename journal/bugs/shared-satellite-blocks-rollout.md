# Bug 534: a rollout never ended if a repair had joined its two lanes

**Found by** the fix of [bug 406](406-rollout-hangs.md), as its remainder, and confirmed in the simulator. `deploy` refuses lanes that share a satellite, so the repair must commit after it.

**Cause.** A satellite holds one model, so both lanes could only switch together, and no lane would have served meanwhile. Nothing undid the repair until the failed satellite returned.

**Fix.** The rollout names the lanes that are blocked in this way. The scheduler repairs each again without the other lanes' satellites: with a spare if there is one, and otherwise with one member less.
If the lane cannot hold the model without them, it keeps its plan, and `waiting_reason` names the lanes and the remedy. No switch without an outage exists then.

Forbidding every borrowed satellite during a rollout was rejected, because it would cost redundancy in fleets that can switch both lanes together.

**Tests.** `test_lane_gives_up_a_borrowed_satellite_for_a_rollout` times out without the fix. `test_rollout_names_the_lanes_that_cannot_be_separated` checks the reason, and that the remedy ends the rollout. It was not run on real processes.
