# Open: a lane that is emptying for a rollout is not repaired

**Found by** an independent tester, on real processes, as the second cause of [a lost stream after an upgrade](upgrade-discards-plans.md). If the outgoing model's last fixed lane loses a satellite, its resumes get `no_lane_available`. They count as use, so they also delay the switch. Once the clients pause for 30 s, the lane switches, and their streams get `model_changed`. Saved tokens still replay.

**Cause.** `MigrationScheduler` revises only lanes in the phase `serving`, and `RolloutDriver` takes a lane that cannot serve to `emptying` first. A restore, or a start with another scenario, can lead there too, because it returns to the first plan. That was not run.

**Not attempted.** The driver could reopen the last lane while it is in use and has a failed satellite. It must still switch a lane that no repair can restore, so it needs the planner's result.

**Test.** `test_emptying_lane_of_the_outgoing_model_is_repaired`, which is expected to fail.
