# Healthy stations failed requests while they tried dead lanes in turn

**Found** by the independent core test, on 022d613. It probably explains the lead that short prompts got `generation_stalled` after the loss of one host of three.

**Symptom.** With two planes of `small` killed and two lanes intact, first tokens took 8 s, and 3 of 9 requests ended with `generation_stalled`.

**Cause.** An attempt on a dead lane takes 1.8 s of the 8.5 s that a generation may wait. Dead lanes have no load, so they came first, and a failure was forgotten after 15 s.

**Fix.** When a run fails on silent satellites, the station [probes](lost-expert-failover.md) that lane and the 8 cheapest others in parallel.
It avoids an incomplete lane until the missing hosts reply or the lane has a new epoch. Probing all lanes would have sent a burst from every station
to every satellite of a large fleet, just when the hosts are busiest.

**Cost.** Each station asks the missing hosts of an incomplete lane every 5 s. Stations do not share their results, so each one's first request after the fault
can still try two dead lanes, within its timeout, also [after a partition](partitioned-fixed-lane.md). Nothing was measured at full size.

**Test.** `test_dead_lanes_are_found_in_parallel_and_avoided_until_they_return` in `tests/station/test_incomplete_lanes.py`, which failed before the fix.

**Rerun.** The reproduction script `core-dead-lanes-exhaust-prefill-timeout` exits 0. Each station's first request had its first token after 4.4 to 4.5 s, and later ones after 0.6 to 0.7 s.
