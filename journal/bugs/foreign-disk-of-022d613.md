# An upgraded cluster adopted another cluster's directory of 022d613

**Found by** the independent test of the store fixes. With an unrelated directory of 022d613 on the embedded store's host, a saved stream got 404, and the real disk was then refused as rolled back.

**Cause.** Every store of 022d613 has generation 0, and kept it after the upgrade. So the foreign directory's higher revision counted as this store's, the witnesses adopted it, and the foreign store received [the id](foreign-store-at-cold-start.md).

**Fix.** A used store starts a generation before its id is drawn, once it has passed the witnesses of all hosts. From then on, every store of 022d613 is stale.
The read of the id at a cold start also requires every host's evidence, so a stale store does not receive the id. etcd disks no longer record generation 0, which would mark them all as old after a stop during the upgrade.

Not chosen: refusing a store without an id. The witnesses would have adopted the foreign revision before that read.

**Tests.** `tests/store/test_upgraded_store.py`.

**Rerun.** The reproduction script keeps the stream at a cold start and at a rejoin. Three etcd hosts of 022d613 upgraded, and then started with one old, one empty and one current directory.

**Limits.** A wrong directory at the upgrade's own start is not detected, because no host has an id yet. A store that is full at that start keeps generation 0.
