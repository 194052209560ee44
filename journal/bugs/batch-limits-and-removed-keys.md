# Bug 611: a removed key's batch kept running, and concurrent requests passed the limits

**Found by** an independent tester.

**The removed key.** A run only stopped renewing its lease, which no other station could take either, so it went on starting lines. The poll of the leases now cancels the run within a second, and it continues when the key returns.

**The limits.** 150 concurrent creations were all accepted, and locked out other keys. The count preceded the write by three round trips, for files too. Each addition is now conditional on [a ledger](../file-storage.md#limits-under-concurrency).
A new test showed that one large addition could also take more than half, because the rule compared it with the free space before it.

**Interrupted uploads,** a lead from the same tester, counted for an hour and could not be deleted. A failed upload now deletes its record. That of a lost station expires 60 s after its last renewal, and the count before a refusal deletes it.

**Tests.** In `tests/batch/test_storage.py`, these fail without their fix: `test_batch_of_a_removed_key_starts_no_line_until_the_key_returns`, the two `test_concurrent_*_stay_within_the_share`,
`test_failed_upload_frees_its_share_at_once` and `test_upload_of_a_lost_station_frees_its_share_after_the_timeout`.

**Rerun.** `removed_key_batch_keeps_running` exits 0. So does `concurrent_batches_exceed_share`, with exactly 64 accepted.
