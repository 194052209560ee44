# Two wrong directories that no start can tell from right ones

**Found by** reading the limits of [the store's id](bug-foreign-store-at-cold-start.md) and [the generations](bug-old-disk-after-restore.md). **Still open.**

In both cases the cluster becomes ready on the wrong store, and confirmed streams get 404. An embedded or external store keeps its data, and serves it again with the right directories and `--accept-stale-store`.
Launched etcd members replace theirs, so only a backup has it.

## Another cluster's directory at the first start after the upgrade from 022d613

It wins if its revision is higher. A witness of 022d613 holds a generation, which is normally 0, a revision and a log index, and nothing in the directory names its store. The cluster key and the addresses may be shared, and may change.
So these files equal those of a cluster in which that host has the only current disk, which must start (R2). A foreign embedded or external store that already has an id equals the cluster's own, after its hosts have returned to directories from before the upgrade.

Comparing the entries of etcd's logs was not built. It would cover only launched members whose logs overlap.
A foreign `store-N` directory of a later release [is refused](bug-foreign-member-disk-replaces-data.md). A store that is full at that start keeps generation 0, so the limit lasts until a start at which it has room.

`test_foreign_directory_is_refused_at_the_first_start_after_the_upgrade` is an expected failure.

## Most hosts return to the earlier store, and the new one started under an earlier clock

After a restore into new directories, the later store wins if most hosts have served it. If the new store started under a clock from before the old one's generation, the old one counts as the later.
With the old directories on at most half of the hosts, the ids differ and the start exits. With more, the ids and generations equal those of one old disk after a restore, which must catch up (R2).

Refusing every difference of ids would close it, and stop every cold start with that one old disk. The backup could carry its generation, but that orders neither existing backups, nor two restores of one file, nor a start without a restore. Neither was built.

`test_most_hosts_with_the_earlier_store_do_not_replace_one_that_started_under_an_earlier_clock` is an expected failure.
