# A stream stayed on a fixed lane that had lost an expert

**Found** by the independent core test, on 022d613.

**Symptom.** One member of a stage and both backup hosts of one of its experts were killed. Three lanes were intact, but the stream restarted on its own until
`generation_stalled`. After the change that moves a resume off a stalled lane, the first connection still failed.

**Cause.** A station left a lane only if all members of a stage rejected the run or were silent, and the surviving member accepted every run.
Counting the dead member as a rejection would not have been enough. The survivor rejects after nine attempts, which take at least 4.5 s (calculated), and the station restarts the run sooner.

**Fix.** After a timeout the station also probes the lane: it asks for a ready host of every block (`station/lane_prober.py`). If some block has none after 1.8 s, the generation has
made no progress since, and another lane has room, it fails over. A lost pass still restarts at once on the same lane.

**Cost.** One request and one reply per satellite of the lane after a timeout, at most once in 1.8 s for each station and lane.

**Test.** `test_stream_leaves_a_lane_that_has_lost_an_expert` in `tests/station/test_incomplete_lanes.py`, which failed before the fix.

**Rerun.** The reproduction script `core-lost-expert-never-fails-over` exits 0. The first connection finishes, with a longest gap of 4.5 s.
