# The followers of a lost station all generated its stream

**Found by** an independent tester of the core, on real processes. After a fault of 3 s, two or three stations generated one stream until it ended. The tokens were right, but each generation took a seat and counted against the key.

**Cause.** Every follower takes over when a claim ends, and nothing stopped a generation for another station's claim.

**Fix.** A station stops and follows when another announces a token later than its own last save: the next token if the other has the lower node id, and otherwise the third.

**Failed attempt.** At first a lower node id yielded only if it had never saved. A paused station had, and then ran behind its successor without ever announcing a token, so the tester's script still had two generations in 1 of 5 trials.

**Not chosen.** The node id alone would stop a working generation for one that is still queued or rebuilding.

**Tests.** `test_followers_of_a_lost_station_end_with_one_generation` and `test_station_that_continues_behind_another_generation_stops_its_own`.
