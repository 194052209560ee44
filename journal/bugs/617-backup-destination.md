# Bug 617: a backup replaced its link or pipe, and an export migrated its source

**Found by** an independent tester, on real processes. `backup FILE` replaced a symlink or a FIFO with a regular file and exited with 0, so the volume kept the previous backup. `backup --offline` migrated a directory of 6d5362c, which that release then refused.

**Cause.** The temporary file was renamed over the path as given. The export called the migration to find the store's files.

**Fix.**

- The rename goes to the link's target. A pipe receives the backup from a temporary file once that is complete, so a slow reader cannot time the snapshot out, and a failure sends nothing.
- Devices, directories and the state directory's own files are refused. If the destination is standard output, the report goes to standard error, where it would otherwise have ended up inside the backup.
- `plan_migration` computes each file's store id without a write, and the export reads the files where they are. It opens the directory read-only. A store without a name needs no `migrate` first.

**Rejected.** Reading SQLite's generation in place: a normal connection checkpoints the log, `immutable=1` ignores it, and `mode=ro` creates the shared-memory file. The export reads it from a copy, so an embedded store of an earlier release is copied twice.

**Tests.** `tests/store/test_backup_files.py`. The tester's two scripts exit with 0, the first also with a FIFO.
