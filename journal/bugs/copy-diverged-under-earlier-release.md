# Open: a copy that diverged under an earlier release can pass as an old disk

**Found by** [the check of store ids](../store-id-check.md). Such directories have no list of starts, so the one that is behind looks like an old disk of the same history.

**Partial fix.** The start [compares etcd's logs](../store-id.md#copies-that-diverged-under-an-earlier-release). That decides nothing with the embedded store, or if the logs share no entry.
One copy then serves, and the other's data stays on disk.

**Further attempts.** The embedded store's witnesses hold only a generation and a revision, which both copies pass through, so [no comparison exists](../store-id.md#what-remains). Refusing logs without a common index would refuse old disks.
The manual and the changelog advised deleting `replaced-etcd-*`, which can be the only copy of the other history. They now say to keep or export it, and no message advises deleting a `pending-restore` or an earlier store.

**Test.** None can show it. The start has no evidence that separates this case from an old disk, which must catch up without an operator.
