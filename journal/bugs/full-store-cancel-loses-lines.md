# A cancellation in a full store lost lines, and the store's full state alternated

**Found by** an independent tester, in [the fix that frees a full store](batch-keeps-store-full.md), on real processes.

**The lines.** A client deleted the input of a running batch of 200 lines, and cancelled it while etcd was full. It ended with 16 results and no error file.
Only the lease protected a deleted or expired input, and that cancellation deletes the lease, so the next sweep removed the input.

The sweep now also keeps the input of an unfinished batch that has both result files. Deleting a result file still frees it.
The cost is that a full store keeps such an input if the batch has no result to delete, and that a sweep with expired files reads the batches' records again.

**The state.** While uploads were tried in the full store, 25 of 50 lists omitted the cancelled batch's results.
The etcd client drops the writes of a transaction without space, and the driver took its reply as proof that the store accepts writes. The driver now ignores such a reply.
No other code clears the refusal.

**Tests.** `test_full_store_keeps_the_deleted_input_of_a_cancelled_batch` and `test_write_without_space_does_not_clear_the_refusal_of_a_full_store`. Each fails without its fix.

**Rerun.** In two runs of the tester's script, all 200 lines had a result, and all 89 lists had the result file (real processes).
