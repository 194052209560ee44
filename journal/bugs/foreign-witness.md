# A host that had once run alone stopped a running cluster

**Found by** the independent test of the storage fixes. It was a regression from [ordering generations by time](old-disk-after-restore.md). An operator tried the quick start on a replacement host, and then joined with
the same directory. All running hosts exited, and their witnesses refused the current store from then on.

**Cause.** The quick start's store had the later generation, and launchers adopted any peer's evidence. I had considered only foreign disks that are older, and foreign etcd logs.

**Fix.** A host with evidence of its own adopts another generation only from a peer whose start the store has accepted, or while an operator accepts a loss. A starting host exits before it starts any node
if its directory last ran alone and a peer has another generation, or if it is ahead of a peer that has reached the store.

**Tests.** `test_later_generation_of_a_peer_counts_only_once_the_store_has_accepted_it` and `test_directory_of_another_store_is_refused` cover the new rule alone. The reproduction script
`disks-foreign-witness-stops-cluster` exits 0 on both stores, after eight refused joins each.

**Cost.** 022d613 let such a host join. It now needs an empty directory.
