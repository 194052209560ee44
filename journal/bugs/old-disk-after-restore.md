# After a restore into new directories, one old disk replaced the current store

**Found by** the independent test of the operator's tools. One host returned with its directory from before the restore. All hosts became ready, a later stream got 404, and the two current etcd members deleted their data.

**Cause.** Every new store began at generation 0, so unrelated histories were compared by their length.

**Fix.** A new store starts a generation, whose number is the Unix time. The witnesses' existing comparison then refuses the old store and supersedes its witnesses.
An etcd member's data directory records its generation, and logs are ranked by it before their position. Carrying the generation in the backup was not built: it orders neither two restores of one file nor a start without a restore.

**A risk that the fix created.** A start with no volume mounted also makes a newer store. If one host then kept its accidental directory, that would have replaced two real disks. So one later disk against two earlier ones makes all members wait for the operator.

**Tests.** `test_longer_log_of_an_earlier_store_does_not_replace_the_current_one`, `test_one_disk_of_a_later_store_does_not_replace_two_of_an_earlier_one` and `test_longer_history_of_an_earlier_store_is_stale`.
The reproduction script `operator-old-disk-wins-after-restore` exits 0 in its three variants.

The fix also caused [a regression](foreign-witness.md).

**Limits.** Histories without a common witness are ordered by the wall clock, so a new store that starts under a clock from before the old one's first start counts as the older. Two stores that 022d613 created both have generation 0.
[What can be detected](indistinguishable-stores.md) of the first is fixed.
