# Bug 404: backups failed beside a paused member, and a stalled one grew SQLite's log

**Found by** the independent storage test.

**Cause.** A backup chose two random etcd members and repeated no call, although it only reads. The embedded store kept a snapshot's read transaction open for as long as its client was silent, which prevents a reset of the log.

**Fix.** A backup stays with the member that has answered, and repeats a failed read at the next ones for 10 s. The embedded store closes a snapshot after 20 s without a request, and lets the log shrink to 16 MiB afterwards.

**Tests.** `test_snapshot_survives_the_loss_of_the_member_that_it_reads` and `test_stalled_snapshot_ends_and_frees_the_log` failed on 022d613. The second at first showed no growth there: its snapshot fitted one page, so
the transaction had already ended. With several pages, the log reached 13.7 MB.

The reproduction scripts `backup_fails_with_one_member_down` (0 of 8 backups failed) and `stalled_backup_fills_disk` (the log stopped at 15.7 MB) exit 0.

**Cost.** A backup of the embedded store that is suspended for over 20 s fails, and leaves no file.
