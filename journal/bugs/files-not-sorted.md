# Bug 616: files were not sorted by `created_at`

**Found by** an independent tester. A client that polled with `order=asc&after=LAST_ID` never saw a batch's output.

**Cause.** The list was sorted by id. A result file gets its id when the batch starts, and its `created_at` when it ends.

**Fix.** The list is sorted by `created_at`. That alone would break a client that deletes files as it pages, because `after` then names a file whose time is unknown. A result's public id therefore ends with the time of its publication.
Moving the record to a new id was rejected: a concurrent scan could miss both keys, and take the content for an orphan.

**Remainder.** A result file of an earlier release has no such suffix. If `after` names one that was deleted, the list continues from the start of its batch.

**Test.** `test_results_are_listed_by_the_time_of_their_publication`, which also fails without the suffix. `files_not_sorted_by_created_at` exits 0.
