# Bug 108: a cancelled restore served a partial store

**Found by** the independent storage test. It interrupted a restore and deleted `pending-restore`, as the manual allowed. The cluster printed `ready`, with most streams and all usage gone.

**Cause.** A restore deletes before it writes. It marked the store with `control/restore`, but a start looked only at its local file.

**Fix.** Every launcher reads the mark before its nodes may serve, and exits if it finds one. The error names both ways on: restore again, or `--accept-stale-store`. A backup of a marked store is refused too.
Loading beside the old data and switching at the end would make a cancellation harmless. It was not built, because it needs room for both, which a [full store](401-full-etcd.md) lacks.

**Tests.** `test_partly_restored_store_is_refused_until_the_loss_is_accepted` and `test_partly_restored_store_is_not_backed_up` failed before their fixes.
The reproduction script `cancelled_restore_serves_partial_store` exits 0.

**Cost.** One read per start. A store in which 022d613 left a partial restore needs the option once.
