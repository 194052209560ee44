# Another cluster's directory replaced the store at a cold start

**Found by** the independent test of the storage fixes, on fa76de4. With the first host's directory taken from a later cluster of several hosts, a confirmed stream got 404, and the real disk was then refused as rolled back (2 of 2).

**Cause.** A store had no identity, so a later generation looked like a restore into a new directory.

**Fix.** A store has a random id, and every host saves it. A launcher compares the hosts' ids before it starts any node, and reads the store's id with a volatile witness before its first other request.
That also covers a foreign `store-0` or etcd address on one host. A host writes its id into a store that lacks one, so a restore or an accepted loss keeps it.
The embedded store's process also compares the id when it opens its file. Without that, a foreign `store-0` under a running launcher made it exit with superseded witnesses (`test_running_cluster_does_not_open_a_foreign_store`).

My first plan was to carry the id in the backup. A test cluster that was made from a backup would then have had the id of the real one, and a later generation.
So a restore into new directories makes another store. To let [one old disk return](old-disk-after-restore.md) after it, a later store wins if most hosts have served it.

**Tests.** `test_directory_of_another_cluster_is_refused_at_a_cold_start`, `test_store_choice` and, on real processes, `test_foreign_store_leaves_the_witnesses_unchanged`, in `tests/store/test_store_identity.py`.
They replace the expected failure, which required a refusal from two generations alone. Those also differ after an accepted loss.

**Rerun,** on three launchers. Before: 404. After: the start exits, and the stream replays with the real disk.

**Cost.** After a restore into new directories, a cold start in which half of the hosts or more have their earlier directories is refused until those are emptied.

**Limits.** Two stores of 022d613 have no ids until their first start, which was [left open](indistinguishable-stores.md), until [`orbitmesh migrate`](../store-id.md) named them.
An external etcd's id was checked at a launcher's start only, which was [fixed later](foreign-etcd-under-running-hosts.md).
