# Stations followed the previous deployment after a restart on a full store

**Found** while checking [bug 401](401-full-etcd.md). The manual suggests a restart with a lower `service.retention_s`. On real processes the store then recovered, but all tokens had epoch 1, and `/plans` listed only epoch 2.

**Cause.** A changed setting makes another deployment. The full store refuses the launcher's write of its name, and the stations start anyway, in order to sweep. They read the old name once, and followed plans that no controller maintained.

**Fix.** A station knows its deployment, and reads no plan until the store names it.

**Test.** `test_stations_that_start_on_a_full_store_wait_for_their_own_deployment` fails without the check. In the rerun on real processes, the tokens had epoch 2.
