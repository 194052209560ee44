# An old disk restarted a cancelled rollout

**Found by** the independent test of the storage fixes, on fa76de4. After a restore into new directories, a host rejoined with a disk from during a cancelled rollout, and new streams got the rejected weights (3 of 3).

**Cause.** A host wrote its snapshot of the rollout into any store that had no rollout record. A missing record does not show that the store has lost one, and a present one does not show that it is current.
So a cold start with that disk did the same, and a restore onto a store from before a rollout served the retired model on the lanes that had yet to switch again. Both reproduced.

**Fix.** A store can lack a rollout only if it is new or was rolled back, and both start a generation. So only the first start of a generation applies a snapshot, and marks that in the same transaction.
It replaces the record and the lanes' plans together. Snapshots carry the store's version, and the newest of any host is used. A host also saves the absence of a rollout, which supersedes an old disk's snapshot.

A condition on the epoch counter would not have done: a rolled-back store has one.

`rollout_snapshot` had entered `state.json` without a new version. The version is now 3.

**Tests.** The last three in `tests/store/test_store_identity.py`, which replace the expected failure, and `test_replaced_host_bootstraps_with_the_newest_rollout_that_a_peer_remembers`.

**Rerun,** on real launchers. Before: the rollout ran again after a rejoin and after a cold start, and the rolled-back store fetched 219 MB. After: no rollout, and nothing is fetched.

**Cost.** If the rolled-back store's models differ from the snapshot's, its lanes return to the first placement, in a new epoch.
