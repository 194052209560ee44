# Bug 501: the export of a lagging host was restored without consent

**Found by** [the trials of the export](../offline-export.md#trials), and shown by an independent tester, on real processes. Host c stopped before a stream was saved. Its export was restored on host a, whose witness had that stream, and the stream was gone.

**Cause.** The export was compared only with its own host's witness, which is as old as its log. The file recorded no position.

**Fix.** An export records its store's id, revision and log position. `restore` compares them with its directory's witnesses. The host's claim also carries the position, and every claim has what its host has witnessed of each store, so the start compares all hosts before any opens the new store. `--accept-data-loss` on either command omits the position.

| Option | Verdict |
| --- | --- |
| Compare only in `restore` | It passes when the lagging host restores its own export |
| Give online backups a position too | Leases advance the revision every second, so every documented restore in place would be refused. Such a backup states that it is of one moment |
| A new format for all backups | Only exports with a position have the new header, so 7519c25f still reads the other backups |

**Cost.** An export that is restored after its cluster has served again needs the option. An export of an earlier release has no position, and cannot be checked.

**Tests.** `test_restore_of_an_export_that_is_behind_the_witness_needs_consent` and `test_export_that_is_behind_a_peers_witness_stops_the_start_until_the_loss_is_accepted`. The tester's script and its control exit with 0.
