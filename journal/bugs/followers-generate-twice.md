# The followers of a lost station all generated its stream

**Found by** an independent tester of the core, on real processes. After a fault of 3 s, two or three stations generated one stream until it ended. The tokens were right, but each generation took a seat and counted against the key.

**Cause.** Every follower takes over when a claim ends, and nothing stopped a generation for another station's claim.

**Fix.** A station stops and follows when another announces a saved token, if that one has the lower node id or its own generation has saved nothing. Both cannot yield: one without a save has announced nothing.

**Not chosen.** The node id alone would stop a working generation for one that is still queued or rebuilding.

**Test.** `test_followers_of_a_lost_station_end_with_one_generation`, with each of the two being the slow one.
