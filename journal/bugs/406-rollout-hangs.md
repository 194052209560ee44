# Bug 406: a rollout hung after a failed write, or beside a repair

**Found by** the independent operations test.

**The failed write.** After one `ENOSPC`, a satellite had a block in memory but served blocks only from its disk. Its neighbor took the refusal for
"not yet", and asked without end. A holder now serves from memory when the file is missing or short. A fetcher also replaces a pending holder after
60 s, whatever the cause.

**The repair.** The rollout waited for two lanes without a common satellite, and the lane's return to its home layout waited for the rollout's end.
Repairs of fixed lanes now continue during a rollout, without the satellites that hold, or are about to hold, another model. The rollout waits only for
migrations that touch its next lane, and decides first in each tick.

**Tests.** The two tests of holders in `tests/control/test_rollout_recovery.py` time out on 022d613. `tests/control/test_lane_closing.py` has
`test_lane_returns_home_during_a_rollout_that_needs_it`, which fails when repairs are paused again, and a test that no satellite gets two models.

**Rerun.** The reproduction scripts `one_failed_write_blocks_rollout`, also with `--bands`, and `rollout_and_repair_deadlock` exit 0.

**Cost.** Where a block needs over 180 s to pass along a lane, a satellite asks a station, so the block goes up twice. Two lanes that share a satellite
because another one has failed could not switch until it recovered, which [a later fix](shared-satellite-blocks-rollout.md) removed.
