# One late report postponed the repair of a lost plane

**Found by** `test_fixed_lanes_are_repaired_within_one_side_of_a_lost_plane`, which began to fail after changes outside the failure detection. We did not search for the commit.

**How it showed** (simulated). The controller marked the plane as failed after 116 s instead of 45 s. Until then no lane was whole, and new streams got `generation_stalled`.

**Cause.** If more satellites than a plane has are silent, the controller assumes a passing outage and waits 300 s. It counted every satellite that had been silent for 20 s, which is one missed report.
With a whole plane lost, one more satellite was therefore enough. The plane beyond the lost one misses reports all the time: it is cut off, and some stations have no link to it.
Its satellites answered a poll after 20 to 31 s of silence.

**Fix.** Only a silence of 30 s counts. Reports are 15 s apart, so when the first satellite reaches the timeout of 45 s, all that failed with it have been silent for at least that long.

**Second fix.** A working satellite that was silent for over 30 s still postponed the repair, by 15 s each time and to 300 s at most. The count now omits a plane that is wholly silent, if it is the only one.
A lost plane thus leaves the same allowance for late reports as a healthy fleet has. Two silent planes, and a region without a whole plane, are an outage as before.

**Simulated,** on a strip with planes of 32, for two planes at four start times. The old rule marked the plane after 44 s in seven runs and after 53 s in one, and the new rule after 44 s in all eight.

**Not chosen.** Doubling the threshold would start repairs in every regional outage of up to two planes' worth.

**Cost.** A passing outage of exactly one whole plane and up to a plane's worth of others now starts repairs after 45 s.

**Tests.** `test_late_reports_do_not_postpone_the_failure_of_a_lost_plane` has a case for each fix, and `test_silence_beyond_one_plane_is_an_outage` the other side. Neither depends on a random draw. Nothing was run on real processes.
