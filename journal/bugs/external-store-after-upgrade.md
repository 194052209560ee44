# An upgrade refused 0.1.0's command for an external etcd

**Found by** the independent test of the operator's tools. The directory had once been used with the embedded store. The error advised omitting `--store`, which served that old file.

**Cause.** 0.1.0 did not record its store, so any local data counted as the directory's store.

**Fix.** Such a directory accepts an external store that a cluster has used before. An empty one is still refused, since it would hide the local streams.

**Test.** `tests/store/test_host_store.py` has both cases. It replaces the case of `test_version_1_directory_keeps_the_store_that_has_data` that demanded a refusal without a look at the external store.
The reproduction script `operator-upgrade-refuses-external-store` exits 0.
