# An `Idempotency-Key` could give 404 for good

**Found by** the independent tests, as a lead without a script. A simulated station confirmed it.

**Cause.** Only the value of a stream's retention entry names its idempotency entry. If that value was damaged, the sweep deleted the stream and left the key.

**Fix.** A request whose key names a stream with neither a request nor a status deletes that entry, and starts again.

**Test.** `test_key_is_free_after_a_sweep_of_a_damaged_retention_entry` failed before the fix.
