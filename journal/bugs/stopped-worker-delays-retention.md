# A stopped worker delayed the deletion of expired streams

**Found by** the [independent test of workers](../worker-check.md), on real processes.

With `service.retention_s = 40`, four streams were still readable 91 s after their end. The docs give about 75 s. No stream was deleted early.

**Cause.** A stream expires by the earliest clock, and a sender's last reading counts for 60 s without advancing. That suits a lost station.
But workers sent readings too, and an unused worker stops routinely, so each stop postponed all deletions by up to 60 s.

**Fix.** Only a station's main process sends readings. Its workers have the same clock, and do not outlive it.

**Test.** `test_stopped_worker_does_not_delay_retention` in `tests/station/test_workers.py` failed before the fix.
