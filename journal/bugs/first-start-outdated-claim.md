# Bug 527: at a first start, launchers mistook the new store for a lost one

**Found by** [run 3 of `lumara-4x` on real machines](../scaling.md#run-3-after-the-fix-of-the-collapse). 15 of 74 launchers with empty directories exited with `the store ... is empty or partly restored`, and 31 of 85 in a later run.

**Cause,** from the code and the test. The machines' claims were not logged. Only the first host has the pending restore. A launcher that learned the id from another follower still had the first host's earlier claim, so it found an empty store and nobody who would initialize it.

**Fix.** It also waits while the first host's claim names no store. No other host can gain a pending restore during a start. Waiting for every claim that is not open would turn the error for a lost store into a hang whenever a peer exits early.

**Test.** `test_host_that_learns_a_new_store_from_a_follower_waits_for_its_initialization` was an expected failure. The fix has not run on many machines.
