# After a restore over a lost store, one epoch named two plans

**Found by** the independent check of the promises. It saved streams in epochs 1 and 2, lost the store and restored a backup. The new plan was epoch 1, and a resumed stream's epochs decreased.

**Cause.** A backup omitted `control/`, and with it the epoch counter.

**Fix.** [Format 2](../restore.md) has the counter, and the new store starts 1,000,000 above it. For format 1, or a damaged counter, the highest epoch of the tokens replaces it.

**Tests.** `test_restored_cluster_uses_no_earlier_epoch` on both layouts, and `test_tokens_give_the_last_epoch_without_a_counter`.
