# One late report postponed the repair of a lost plane

**Found by** `test_fixed_lanes_are_repaired_within_one_side_of_a_lost_plane`, which began to fail after changes outside the failure detection. We did not search for the commit.

**How it showed** (simulated). The controller marked the plane as failed after 116 s instead of 45 s. Until then no lane was whole, and new streams got `generation_stalled`.

**Cause.** If more satellites than a plane has are silent, the controller assumes a passing outage and waits 300 s. It counted every satellite that had been silent for 20 s, which is one missed report.
With a whole plane lost, one more satellite was therefore enough. The plane beyond the lost one misses reports all the time: it is cut off, and some stations have no link to it.
Its satellites answered a poll after 20 to 31 s of silence.

**Fix.** Only a silence of 30 s counts. Reports are 15 s apart, so when the first satellite reaches the timeout of 45 s, all that failed with it have been silent for at least that long.

**Limit.** A working satellite that is silent for over 30 s before the plane is marked still postpones the repair, by 15 s each time and to 300 s at most.

**Test.** `test_late_reports_do_not_postpone_the_failure_of_a_lost_plane` fails without the fix, and depends on no random draw. Nothing was run on real processes.
