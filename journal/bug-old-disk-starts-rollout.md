# An old disk restarts a cancelled rollout (open)

**Found by** the independent test of the storage fixes, on fa76de4. After a restore into new directories, a host rejoined with a disk from during a cancelled rollout, and new streams got the rejected weights (3 of 3).

**Cause,** from reading the code. A host writes its snapshot of the rollout into any store that has no rollout record. We added that snapshot so that a restore keeps the deployed model.

**Not fixed, and not yet attempted.** A rejoining host should write none. I did not rush the obvious condition on the epoch counter, because the restore that needs the snapshot may have one.

**Test.** `test_old_disk_starts_no_rollout_in_a_running_store`, an expected failure. It shows the mechanism without a cluster.
