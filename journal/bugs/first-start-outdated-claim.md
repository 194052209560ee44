# Open: at a first start, a launcher can mistake the new store for a lost one

**Found by** [run 3 of `lumara-4x` on real machines](../scaling.md#run-3-after-the-fix-of-the-collapse). All 74 state directories were empty. 15 launchers logged the new store's id, and exited with
`the store ... is empty or partly restored, and no host has its pending-restore`. The other 59 waited for them. The two earlier clusters, on older commits, had no such exit. No data is lost, but the message's advice is wrong.

**Cause,** from the code and the test. The machines' claims were not logged. `choose_store` follows any open host, and only the first host has the pending restore.
A launcher that learns the id from another follower still has the first host's claim from before it opened the store. `ensure_initialized` then finds an empty store and no claim with `has_pending_restore`.

**Workaround.** Run the same command again on those hosts. All 15 were ready 42 to 46 s later.

**A possible fix,** not tried: also wait while any peer's claim is not open.

**Test.** `test_host_that_learns_a_new_store_from_a_follower_waits_for_its_initialization` in `tests/store/test_store_isolation.py`, an expected failure.
