# A scheduler that could send but not receive stopped all admissions

**Found by** an independent run of `lumara` on 19 machines at 7519c25f, and repeated on `small` with three launchers. No stream started for as long as the fault lasted, and `/health` stayed 200.
With two ground hosts cut from each other, output fell for 50 s.

**Cause.** Standbys judged the scheduler by its own heartbeats. It kept sending them although no station answered. In the partial partition, the hosts on both sides of the cut each ran a scheduler that knew only a part of the lanes.

**Fix.** [A scheduler runs where it reaches the most stations](../scheduler-reach.md), and sends nothing to a station that it does not hear.

**Tests.** `tests/bands/test_scheduler_reach.py` has seven one-way and partial partitions, of which five fail on 7519c25f. The tester's script holds. The run on 19 machines was not repeated.
