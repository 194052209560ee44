# Bug 605: a large result was billed and never saved

**Found by** an independent tester. The stations took a batch from each other in turn, and each began to write the same 27 MB.

**Cause.** A run renewed its lease only after a save, so a save of over 8 s lost it. It could not renew earlier, because the lease was the condition of each page.

**Fix.** A separate task renews the lease. A page's condition is now its file's record, which gets a new nonce with each run. Only the transaction that commits the results depends on the lease.

**Two related faults,** both found by reading the code:

| Fault | Fix | Test |
| --- | --- | --- |
| A result over 256 MiB exceeded its key's buffers, which is a temporary error, and was retried until the batch expired | It is the line's error, `body_too_large`, if the line alone exceeds that size | `test_result_beyond_the_buffers_is_an_error_of_its_line` |
| After a lost reply, the last save took its own write for a lost lease, and left the last streams in the store for a day | Every write of a run reads back the record that it writes | `test_streams_are_released_after_a_lost_reply_to_the_last_save` |

**Test.** `test_save_may_take_longer_than_the_lease_timeout`. It and the two above fail without their fix.

**Rerun.** `large_result_is_never_saved` exits 0.
