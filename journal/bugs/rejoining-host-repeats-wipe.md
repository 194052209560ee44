# A host that rejoined repeated a `wipe` that had been cleared

**Found by** a reviewer's reading, and then reproduced on three real launchers of 6d5362c. `store-0` was wiped, host c was paused, and the fault was cleared, so the member copied its data again.
Hosts a and b were killed and restarted, and c continued. Host a adopted c's faults, and erased the member's log a second time.

**Cause.** Only a launcher's memory says that a fault has been applied or cleared.

**Fix.** A `wipe` that began before a launcher joined kills the node and keeps its disk. In the same run, the log stayed. Saving the cleared ids would not cover a host with an old directory.

The time and the faults of a host with another store, or of a clone, are not adopted at all, because [the comparison of the stores](../store-id.md) comes first.

**Tests.** `test_wipe_from_before_the_launch_kills_the_node_and_keeps_its_disk` and `test_host_adopts_neither_time_nor_faults_from_a_peer_with_another_store`.
