# Bug 610: files and batches outlasted their retention

**Found by** two independent testers.

**After a stop.** A file was served 47 hours after its `expires_at`, and an expired batch generated further lines. Deadlines were compared with the times that protect streams, which hold back the clock for `service.retention_s` after a first start or a downtime.
Deadlines now use the stations' clocks and only their recent offsets. A step of all clocks, or a reboot, which looks the same, hides an object after 10 s and deletes it after an hour, so a corrected clock brings it back.
Using the bare clock was rejected: a station with a wrong one would expire every batch in the second before it hears the others. A finished batch is also a 404 from its deadline on, and no longer only from the next sweep.

**Another spelling.** Only `expires_after[seconds]` was read, and other forms got 30 days in silence. Dots and JSON are now applied. Anything else that starts like the name, an unknown field and a repeated field are a 400, as is an unknown field of `output_expires_after`.

**Tests.** `tests/station/test_wall_clocks.py` fails with the earlier times. `test_requested_retention_is_applied_or_refused` has the spellings.

**Rerun.** `expired_file_stays_readable` and `upload_retention_ignored` exit 0.
