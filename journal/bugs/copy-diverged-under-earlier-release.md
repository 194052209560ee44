# Open: a copy that diverged under an earlier release can pass as an old disk

**Found by** [the check of store ids](../store-id-check.md). Such directories have no list of starts, so the one that is behind looks like an old disk of the same history.

**Partial fix.** The start [compares etcd's logs](../store-id.md#copies-that-diverged-under-an-earlier-release). That decides nothing with the embedded store, or if the logs share no entry.
One copy then serves, and the other's data stays on disk.

**Test.** None can show it. The start has no evidence that separates this case from an old disk, which must catch up without an operator.
