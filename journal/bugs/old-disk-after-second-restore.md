# One old directory stops the start after a second restore

**Superseded** by [one history per store id](../store-id.md), which removed the mechanism and its expected failure.

A regression of 6871791, which stays, because [the bug that it fixed](indistinguishable-stores.md) replaced a store.

**Found by** the independent test of that fix. A cluster was restored in place, backed up, and restored into three new directories. One host then returned with its earlier directory, and the start exited with "has served another store".
Nothing is lost, and the message names the remedy. Without the first restore, that host catches up.

**Cause.** A backup carries no restore ids, so those of the new store do not extend the old one's.

**No fix was attempted**, for lack of time. It needs the ids in the backup, which is a new version of that format.

**Test.** The second case of `test_one_earlier_directory_counts_as_old_after_a_restore_into_new_ones` is an expected failure.
