# A second restore of one backup reuses epoch numbers

**Found by** [the review of the changed tests](../changed-tests.md#review-of-49eef28-to-91010f5). A deleted test had required that a restore keeps the store's control entries, which include the epoch counter.

**Measured on real processes.** One directory restored one backup twice, and started with the placements `mesh` and then `pipeline`. 6d5362c had epochs 1 and 2. With store ids, both starts gave tokens of epoch 1,000,007, from a backup whose counter was 7.

**Cause.** The new store starts 1,000,000 above the backup's counter, and knows nothing of the store that it follows. By the code, an older backup or an accepted loss after a restore can reuse numbers too.

**Fix.** Each start saves the counter in `state.json` before any station serves, and a restore starts 1,000,000 above the higher of that and the backup's. The gap covers the epochs since that start.
A floor from the wall clock would cover new directories too, but would make epochs depend on a clock that may be wrong. It was not built.

**Test.** `test_second_restore_of_one_backup_reuses_no_epoch_of_the_directory`.
