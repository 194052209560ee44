# A full disk flooded the log with "cannot commit"

**Found by** the independent tests, as a lead without a script.

**Cause.** The embedded store logs once per outage, but took any successful request for its end. Reads succeed on a full disk.

**Fix.** Only a committed change ends the outage.

**Test.** `test_full_disk_is_logged_once_although_reads_succeed` failed before the fix.
