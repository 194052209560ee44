# Two wrong directories that no start can tell from right ones

**Superseded** by [one history per store id](../store-id.md), which removed the mechanism and its expected failure.

**Found by** reading the limits of [the store's id](foreign-store-at-cold-start.md) and [the generations](old-disk-after-restore.md). The second is fixed after a restore. The rest is **still open**, and cannot be fixed without refusing a start that must succeed.

In both cases the cluster becomes ready on the wrong store, and confirmed streams get 404. An embedded or external store keeps its data, and serves it again with the right directories and `--accept-stale-store`.
Launched etcd members replace theirs, so only a backup has it.

## Another cluster's directory at the first start after the upgrade from 022d613

It wins if its revision is higher. A witness of 022d613 holds a generation, which is normally 0, a revision and a log index, and nothing in the directory names its store. The cluster key and the addresses may be shared, and may change.
So these files equal those of a cluster in which that host has the only current disk, which must start (R2). A foreign embedded or external store that already has an id equals the cluster's own, after its hosts have returned to directories from before the upgrade.

Comparing the entries of etcd's logs was not built. It would cover only launched members whose logs overlap, and an old disk's log overlaps with none once the others have purged theirs.
A foreign `store-N` directory of a later release [is refused](foreign-member-disk-replaces-data.md). A store that is full at that start keeps generation 0, so the limit lasts until a start at which it has room.

`test_foreign_directory_is_refused_at_the_first_start_after_the_upgrade` is an expected failure.

## Most hosts return to the earlier store, and the new one started under an earlier clock

**Cause.** After a restore into new directories, the later store won if most hosts had served it. If the new store started under a clock from before the old one's generation, the old one counted as the later.

**Fix.** The restores order the two stores without a clock. The majority's store wins only if its restore ids are a proper superset of the other's. A restored store has an id that the earlier one lacks, so the start exits.

**Test.** `test_most_hosts_with_the_earlier_store_do_not_replace_one_that_started_under_an_earlier_clock` was an expected failure. Three of its cases pass, and fail without the fix.

**Rerun,** on three real launchers with etcd, and a clock that was 30 minutes behind from the restore on. Before, a later stream got 404. Now the start exits, and the stream replays once the two wrong directories are emptied.
With a right clock, one old directory still catches up.

**Cost.** One earlier directory now also stops a cold start, until it is emptied, if the new store began without a restore or the earlier one had a restore of its own.

**What remains.** Most hosts get the directories of a restored store, and the cluster's own has an earlier generation and no restore. Every file then equals that of one old disk after a restore, which must catch up (R2), so no rule can tell them apart.
Refusing every difference of ids would stop each cold start with that one old disk. The test's fourth case is an expected failure.
