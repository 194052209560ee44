# Running hosts adopted another cluster's etcd that took over the address

**Found by** reading the limits of [the store's id](foreign-store-at-cold-start.md), and reproduced on real processes with an external etcd.

**How it showed.** The launcher exited with a wrong reason, and then refused the real store as rolled back. Until that exit, a client's requests ran in the other store, so a station could confirm a token that the real one never had.

**Cause.** The id was checked only at a launcher's start. A client that met a later generation witnessed it, and repeated its request there.

**Fix.** A request that fails on the generation also returns the store's id. The client refuses the generation if that differs from the id in `state.json`, unless a loss is being accepted.
`orbitmesh backup` checks it too, because the launcher now keeps running, and a backup would otherwise copy the other store.

**Test.** `test_running_host_uses_a_later_generation_of_etcd_only_with_its_own_id` failed without the fix.

**Rerun.** Requests got `store_unavailable` with both ids. With the real etcd back, the stream replayed without a restart.

**Cost.** One more read in a request that fails on the version.
