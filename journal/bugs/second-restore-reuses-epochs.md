# A second restore of one backup reuses epoch numbers

**Found by** [the review of the changed tests](../changed-tests.md#review-of-49eef28-to-91010f5). A deleted test had required that a restore keeps the store's control entries, which include the epoch counter.

**Measured on real processes.** One directory restored one backup twice, and started with the placements `mesh` and then `pipeline`. 6d5362c had epochs 1 and 2. With store ids, both starts gave tokens of epoch 1,000,007, from a backup whose counter was 7.

**Cause.** The new store starts 1,000,000 above the backup's counter, and knows nothing of the store that it follows. By the code, an older backup or an accepted loss after a restore can reuse numbers too.

**Fix.** Each start saves the counter in `state.json` before any station serves, and a restore starts 1,000,000 above the higher of that and the backup's. The gap covers the epochs since that start.
That left bug 507: separate directories know nothing of each other. A restore now also starts above the Unix time in microseconds.

| Option | Verdict |
| --- | --- |
| A random offset from the store's id | Unique with high probability, but a later restore could have lower epochs |
| The wall clock | Built. Later restores have higher epochs, and a clock that is behind only falls back to the directory's counter. The numbers stay below 2^53, which JavaScript reads exactly, until 2255 |

**Cost.** A restored store's epochs have 16 digits.

**Test.** `test_later_restores_of_one_backup_reuse_no_epoch_in_any_directory`, on real processes.
