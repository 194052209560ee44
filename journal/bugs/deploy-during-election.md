# `orbitmesh deploy` failed during an etcd election

**Found by** review of the same fix for `drain`. One failed call to the store gave a 503, also if the rollout had been saved.

**Cause.** The update of the rollout's record had no retries.

**Fix.** It uses `retry_store_call`. The retry of an applied write fails its condition, so the update then compares the stored record with its own. Otherwise a `--cancel` that had applied could report that no rollout is running.

**Test.** All six cases of `test_record_changes_once_if_a_store_call_fails` failed without the fix. It was not run against a real election.

**Cost.** Without a store, the 503 comes about 10 s later.
