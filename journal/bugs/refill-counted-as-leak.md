# The fault seeds took a slow refill of weights for a leak

**Found by** the test suite. `test_promises_hold_on_rings_along_the_planes` (seed 102) failed its leak check on some commits, and passed on others with no targeted fix.

**Cause.** I found no leak. The seed wipes a whole plane, which in its only band is a whole ring, so all 32 satellites fetch their blocks from the stations. That ends about 150 s into the run.
The check allowed 60 s after the last stream, and counted a station's `queued_bulk_bytes`. So the earlier the streams finished, the likelier it failed. On one commit that queue emptied after 57 s, and every run and KV row was gone after 25 s.
I did not find a commit on which the test fails. But the same wipe with no request at all still had queues at all three stations after 60 s, and they were empty after 111 s.

**Fix,** in the test. Runs, passes, KV memory and streams still have 60 s. Queued bulk data gets another 60 s only while blocks are missing and their number keeps falling.

**Not changed.** Each satellite of a wiped ring downloads its own copy from the ground, even when a neighbor has the block by then. That costs only time: with ground links of 150 instead of 200 Mbit/s, a stream of this seed was refused for over 120 s.
