# Bug 603: a batch that had filled the store could not be removed

**Found by** an independent tester. With a quota of 64 MiB, a batch's results filled etcd. Its cancellation, its expiry and the deletion of its input were writes, and its results were not listed.

**Cause.** The limit of files ignored the quota, and the only way to end a batch was to write.

**Fix.** [Files can no longer fill the store](../file-storage.md). One that an earlier release or streams have filled can be freed:

- A cancellation or an expiry in a full store deletes the batch's lease. An unfinished batch without a lease counts as stopped.
- Its results so far are listed, and the owner can download them and delete its files. [An input that was deleted earlier is kept](full-store-cancel-loses-lines.md).
- Once the store accepts writes, a sweep records the stop, and the other lines get their errors. If the owner has deleted one of the files, the batch ends as it is.

Ending the batch at once with the results so far was rejected. A store is often full for only seconds, and each line would have lost its promised result for nothing.

**Test.** `test_batch_is_cancelled_and_deleted_in_a_full_store` fails without the deletion of the lease.

**Rerun.** The set-up of `batch_keeps_etcd_full` no longer works, because its upload is refused. So 7519c25f filled the store with the script's batch, and the new code started from that directory.
The cancellation and both deletions got 200, `/health` was 200 after 4 s, and the batch ended as `cancelled` (real processes).

**Not covered.** The embedded store needs up to about 10 MiB for the log of its deletions (calculated). Files leave half of its disk free, but if something else fills that, the operator must free some.
`test_entries_can_be_deleted_while_no_file_can_grow` shows this with a limit on file sizes, as an expected failure. A log with reserved disk space could fix it, and was not tried.
