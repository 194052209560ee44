# Batches kept the store above half of its quota for a day

**Found by** an independent tester, in [the fix for files that filled the store](../file-storage.md). Other data took an etcd of 128 MiB above half for two minutes.
Eight batches generated 640 billed streams and saved no result. The store then stayed at 56.7%, and every upload got a 429, also after all batches were cancelled and all files deleted (real processes).

**Cause.** The check of space was on the wrong step. A result waited for space, but up to 1,024 further lines per batch started, and a line's streams are retained until its result is saved or its batch expires.
A stopped batch also never released the streams of its running lines.

**Fix.**

- A new line starts only while the store is within half of its quota, by a check that each process repeats once per second.
- A result never waits. The files' limit of a quarter of the quota still bounds it.
- A pending line continues without the check, also at another station. So a run now also saves its progress when lines have started, and not only when they have ended.
- A sweep releases the streams of stopped batches, which the retention index lists at their `expires_at`. The end of a stopped batch starts one.

| Rejected, on paper | Why |
| --- | --- |
| Only stop new lines while results wait | The streams of the waiting results can hold the store above half by themselves |
| `bulk_bytes` on a line's stream | A request for etcd's status would enter the tokens' group commit |
| Release `pending_line_numbers` by their Idempotency-Keys | It misses lines that started after the last save, and needs a search for each restart and choice |

**Tests.** `test_uploads_are_refused_and_lines_wait_while_half_of_the_store_is_used`, `test_started_lines_release_their_streams_while_half_of_the_store_is_used` and
`test_cancellation_releases_the_streams_of_only_its_batch`. Five mutations of the fix each failed one of them.

**Costs.** Results of running lines can take the store past half, by up to the files' quarter (calculated). A running batch adds one read per second.
For a day after its creation, a stopped batch adds one read to each sweep. The released streams still stay for `service.retention_s`.

**Rerun.** The tester's script waits for 500 streams while the store is above half, which can no longer happen, so a copy waited 120 s instead. 92 streams were billed, and all their 46 results were saved.
After etcd's compaction the store was at 46.3%, the upload got a 200, and the batches continued (real processes, one run). The cancellation's release was checked only by its test.
