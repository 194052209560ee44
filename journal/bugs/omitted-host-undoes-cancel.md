# A start that omitted a host undid the cancellation of a rollout

**Found by** the independent test of the operator's tools. One host confirmed a cancellation, all hosts lost power 0.2 s later, and the other two started with `--accept-stale-store`. Their store was current, yet the rollout ran again.

**Cause.** A regression from [starting a generation without an omitted host](omitted-host-makes-store-stale.md). The first start of a generation writes the hosts' snapshot of the rollout into the store,
because a generation used to mean a new or rolled-back store. The snapshots lag the store.

**Fix.** Before such a start ends a generation, it records the store's version in `control/v1/retained-version`. A snapshot up to that version is not applied.
The write fails if the store still awaits the snapshot of a real loss. It comes first so that a crash or a retry after the new generation changes nothing.

**Test.** `test_rollout_snapshot_replaces_the_record_only_after_a_loss` failed without the fix. The reproduction script `operator-omitted-host-undoes-cancel` failed before it, and passes.

**Cost.** One more key, and one write at such a start.
