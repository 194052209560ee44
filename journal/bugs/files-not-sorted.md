# Bug 616: files were not sorted by `created_at`

**Found by** an independent tester. A client that polled with `order=asc&after=LAST_ID` never saw a batch's output.

**Cause.** The list was sorted by id. A result file gets its id when the batch starts, and its `created_at` when it ends.

**Fix.** The list is sorted by `created_at`. That alone would break a client that deletes files as it pages, because `after` then names a file whose time is unknown. A result's public id therefore ends with the time of its publication.
Moving the record to a new id was rejected: a concurrent scan could miss both keys, and take the content for an orphan.

**A regression,** found by an independent tester of the fix. A result file of 7519c25f has no such suffix, so a list that continued after a deleted one skipped the files that were created during its batch.
Its time now comes from the batch's record. `tests/batch/test_released_batches.py` deletes that release's files page by page.

**Test.** `test_results_are_listed_by_the_time_of_their_publication`, which also fails without the suffix. `files_not_sorted_by_created_at` exits 0.
