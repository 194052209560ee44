# The embedded store's old disk repeated a restore

**Found by** the independent test of the storage fixes, on fa76de4. A disk from between `restore` and the next start repeated the restore, and a later stream got 404 although another host had a current witness (2 of 2).
The current disk was then refused as rolled back.

**Cause.** Only the store recorded the id of an applied restore, and it was rolled back with the same disk. The pending file then counted as the operator's acceptance of a loss.

**Fix.** Every host saves the ids in `state.json` before its nodes serve, and launchers exchange them before the store starts. A restore that any host knows accepts nothing, so the old store is refused as stale.
It is the same record as [the store's id](foreign-store-at-cold-start.md): what identifies the store's history must also be outside its disk.

The same mistake had two more forms. A restore that the operator had cancelled or replaced was recorded nowhere, so an old disk ran it (404 on real launchers, and a replay after the fix). And a rejoining host exited because of a finished restore (reproduced).

With `--accept-stale-store` on that host, the file is still loaded into a store that lacks it: the operator has chosen the old disk, and the file is part of it.

**Tests.** The tests with the fixture `finished_restore` in `tests/store/test_store_identity.py`. They replace the expected failure, whose peer could not carry an id.

**Rerun,** on three launchers. Before: 404, and a rejoining host exited. After: the old disk is refused as rolled back, the stream replays with the current disk, and the host rejoins.

**Cost.** `state.json` is at version 3, which 022d613 refuses.

**Limits.** No host knows a restore that was staged in a directory which never started afterwards, or one that 022d613 staged.
