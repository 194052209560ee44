# Bug 602: uploads within the limits filled an external etcd

**Found by** two independent testers. Three keys uploaded within their shares, and etcd raised `NOSPACE`. Every request got 503, also after all files were deleted.

**Cause.** The limit of 2 GiB was meant as a quarter of the launcher's 8 GiB, but etcd's own default is 2 GiB. Deleted content also counts until a compaction, which no limit covered.

**Fix.** Files get a quarter of the quota that the store reports, and their pages are written only while half of it is free. [The design](../file-storage.md) has the options and the costs.

**Tests.** In `tests/batch/test_storage.py`, `test_files_get_a_quarter_of_the_real_quota` and `test_uploads_are_refused_and_results_wait_while_half_of_the_store_is_used` fail without their rule.
`test_bulk_transaction_applies_only_within_its_share_of_the_quota` checks both real back ends.

**Rerun.** `files_fill_default_etcd` and `files_exceed_default_etcd_quota` exit 0.
