# Bug 604: one key's downloads and deletions stopped other keys' streams

**Found by** an independent tester. 240 downloads ended another key's stream with `store_unavailable`. The deletion of 15 files of 64 MiB stalled every stream for 5 to 7 s.

**Cause.** Each download had 8 pages in flight on the connection that saves tokens, and nothing limited their sum. A deletion was one transaction of any size, on the embedded store's only thread.

**Fix.** Every request of the Files and Batch API passes through [one window per process](../file-storage.md#time). A deletion removes the record first, and then the content in pieces of 1.25 MiB.

**Tests.** `test_concurrent_downloads_have_a_bounded_window` and `test_content_is_deleted_in_pieces_without_a_write` fail without their fix.

**Rerun,** on real processes. In `downloads_end_other_streams`, all 240 downloads were whole, and the stream's longest gap was 0.2 s. In `file_deletion_stalls_streams` it was 0.4 s. Both exit 0.
