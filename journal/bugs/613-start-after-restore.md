# Bug 613: after a restore, a start demanded `migrate` or `--store-id`

**Found by** an independent tester, on real processes. An interrupted first start after a restore, followed by a changed setting, exited with `an earlier release wrote it`. A damaged `state.json` was not rebuilt in a directory with the witnesses of two stores.

**Cause.** The migration recognized an earlier release by a preload without a store id, because opening the directory overwrote its version. Only `state.json` was asked which store had served.

**Fix.** The version changes when the manifest is saved, and the migration tests it. Without a manifest, the id in `store-access.json` decides, which every start writes.

**Rejected.** Choosing the only store that has data. If the current store's data were lost too, the earlier store would serve in silence.

**Tests.** `test_interrupted_first_start_is_not_taken_for_an_earlier_release` and `test_lost_manifest_is_rebuilt_with_the_store_of_the_last_start`. Both of the tester's scripts exit with 0.
