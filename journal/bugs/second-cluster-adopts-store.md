# A second cluster adopted an external store that was in use

**Found by** an independent tester, on real processes. A start with an empty directory and another `--model` took the leases of a running cluster on the same etcd, and discarded its rollout.

**Cause.** Empty directories adopt the only store, and nothing checked whether it was being served.

**Fix.** If no host has witnessed the store, the deciding host reads its revision twice, 5 s apart, and exits if it has changed. Leases are renewed every emulated second.

**Cost and limit.** An adoption takes 5 s longer. A cluster that is paused, or has a `time_scale` above 5, can be missed, and so can a second cluster on copies of the directories.

**Test.** `test_empty_directory_adopts_a_store_only_if_no_cluster_writes_to_it`. The tester's script exits with 0.
