# Bug 116: an accepted loss split a running cluster

**Found by** the independent storage test. The store's host returned with an empty disk and `--accept-stale-store`. The other hosts went on sending tokens of an epoch that the store did not have.

**Cause.** Stations, satellites, controllers and launchers hold plans in memory, and replace them only by higher revisions. The new store counted from the beginning.

**Fix.** No node outlives its generation of the store:

- A stale store is accepted only at a start of the whole cluster, as a restore already was. Otherwise the launcher exits, or the etcd member waits, and says to stop every host.
- A host that was unreachable during that start exits when it learns of the new generation. It polls for that every 0.1 s.
- The option on one host now holds for all, so the procedure has no race between their starts.

Resetting each node's memory in place was not built. Every cache of plans, tokens and rollouts would need its own reset, for an event after which the operator has to restart something anyway.

**Test.** `test_no_host_keeps_running_across_an_accepted_loss`, whose first step failed on 022d613. The reproduction script `accepted_store_loss_splits_cluster` exits 0 by default and with `--bands` and `--rollout`, each time by the refusal.

**Cost.** Accepting a loss takes a restart of all hosts. They serve nothing at that point in any case.
