# Without controllers, a restart with a changed setting never served

**Found by** the independent test of the core, with `service.controller_count=0`.

**Cause.** In a used store, only a leading controller committed a new deployment's first plan.

**Fix.** If the deployment has no controller, the launcher commits that plan under the next epoch. The write is conditional, so the hosts may race.

**Test.** The last start of `test_partly_restored_store_is_refused_until_the_loss_is_accepted` has no controller, and must serve in epoch 2. The reproduction script `core-no-controller-never-restarts` exits 0.
