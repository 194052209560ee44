# Bug 401: a full etcd never recovered, and a restore into it never ended

**Found by** the independent storage test, with a quota of 12 MB and 18 generating streams.

**Cause.** Each way out needed a write.

- A stream could be deleted only after the settlement of its usage. Sixteen such streams filled the sweep's only page.
- A move of a retention entry shared its request with the deletions, and a full store refuses the whole request. I found this one in the code.
- A restore began by writing its mark.

**Fix.** The sweep deletes an expired stream's content at once, and leaves the counted usage and the retention entry for a later sweep. It pages on, and sends deletions separately.
Paging alone would not do: in a store that fills quickly, every stream has unsettled usage. Since a retention entry can now be swept twice, the idempotency entry is deleted only if it still names that stream.

In a full store, a restore marks it by deleting the deployment key, which every bootstrapped store has. It deletes the streams, waits up to 300 s for their space, and goes on as usual.
A backup whose entries exceed the quota is refused before any deletion.

**Tests.** `tests/station/test_retention.py` refuses every write while 33 streams generate, which makes the trigger certain, and checks the usage afterwards. `test_restore_frees_a_full_store_and_marks_it_meanwhile` uses real members.
Both failed on 022d613. The reproduction scripts `full_etcd_never_recovers` and `restore_never_finishes` exit 0. Following the manual's other remedy showed [a further bug](previous-deployment-after-full-store.md).

**A store that is both stale and full** (bug 534) could not be accepted, because a new generation was a write. Since [store ids](../store-id.md), the acceptance is an export and a restore, and writes nothing to the old store.
Measured once each on real processes, with a quota of 6 MB that was filled with entries that never expire: with values of 30 kB, the start was ready in 15 s and replayed its stream. With values of 150 bytes, the restore finished,
and the new store was full, so the start waited for streams to expire and said so, as it does for any full store. `test_full_etcd_is_exported_and_its_loss_can_be_accepted` covers the export.
