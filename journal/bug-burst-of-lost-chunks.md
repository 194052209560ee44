# Open: consecutive lost chunks are recovered one at a time

**Found by** a tester, who derived it from the code while examining [a restarted worker](bug-restarted-worker.md).

**How it shows.** If the network loses several chunks of a prompt on bands and no worker is lost, the prefill advances by one chunk per 2 s until it has them all. There is no error.
With the chunks to one worker dropped for 1 s, a prompt of 201 tokens ended 23.7 s later (simulated).

**Cause.** A [repeated plan](bug-303-lost-work.md) names only the first unfinished chunk. Each recovered chunk is progress, so the job no longer restarts after 5 s, as it did before that change.

**Not fixed.** Resending all unfinished chunks adds load on a congested host, where silence is common. No full-size run could check that, so it was not tried.

**Test.** `test_consecutive_lost_chunks_are_sent_again_together` in `tests/faults/test_lost_workers.py` is an expected failure.
