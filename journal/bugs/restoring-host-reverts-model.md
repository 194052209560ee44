# A restore on a replaced host went back to the first model

**Found by** the independent test of the storage fixes, after two rollouts and the loss of the store's host. The other host also deleted its copies of the deployed models.

**Cause.** Two fixes met. A launcher puts the rollout that its directory remembers into a new store. Since [bug 403](403-restore-on-several-hosts.md), the restoring host writes first, and a replaced one remembers nothing.

**Fix.** Before the start, launchers exchange what they remember, and one without a record uses a peer's.

**Test.** `test_replaced_host_bootstraps_with_the_rollout_that_a_peer_remembers` covers the choice alone. The reproduction script `disks-replaced-store-host-reverts-model` exits 0.
