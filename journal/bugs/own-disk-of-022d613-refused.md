# A host's own disk from before the upgrade counted as another store's

**Found by** the independent test of the store fixes. It was a regression from [the store's id](foreign-store-at-cold-start.md). After an upgrade and an accepted loss, a cold start with one directory of 022d613 was refused.

**Cause.** A directory without an id counted as this store's only if its generation equaled that of a host with the id.

**Fix.** Hosts save the last version that the store had without an id. A directory without an id that is not ahead of it is an old disk.

Not chosen: accepting every older directory without an id. One foreign directory with an id would then replace a cluster of 022d613 at its upgrade.

**Test.** `test_own_disk_from_before_the_upgrade_joins_after_an_accepted_loss`. The reproduction script exits 0.

**Cost.** One more field in version 3 of `state.json`, which is not released.

**Limit.** A directory of 022d613 does not name its cluster. At an upgrade, an already upgraded foreign directory with a higher revision is therefore taken for the current one, as 022d613 itself would.
