# Consecutive lost chunks were recovered one at a time

**Found by** a tester, who derived it from the code while examining [a restarted worker](restarted-worker.md).

**How it showed.** If the network lost several chunks of a prompt on bands and no worker was lost, the prefill advanced by one chunk per 2 s until it had them all. There was no error.
With the chunks to one worker dropped for 1 s, a prompt of 201 tokens ended 23.7 s later (simulated).

**Cause.** A [repeated plan](303-lost-work.md) named only the first unfinished chunk. Each recovered chunk is progress, so the job no longer restarted after 5 s, as it did before that change.

**Fix.** On such a plan, each worker sends its receivers the list of the chunks that it has sent them. A receiver answers with those that it lacks, and only they are sent again.
The list follows its chunks, so a chunk that is merely late is normally not repeated.

**Not chosen.** Resending all unfinished chunks, which adds load on a congested host, where silence is common.

**Cost.** Two message types, and one more round trip between two workers. A silence without a loss costs one list per worker and receiver, instead of a duplicate chunk.

**Tests.** `test_consecutive_lost_chunks_are_sent_again_together` in `tests/faults/test_lost_workers.py` failed before. `test_late_reports_cause_no_duplicate_chunk` covers a silence without a loss.
`test_finished_layers_are_not_computed_again_while_a_later_one_is_slow` expected the one duplicate chunk, and now expects none.
