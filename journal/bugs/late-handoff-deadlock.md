# A late copy of a handoff stopped a lane

**Found by** the histories of the main job on real processes. Most runs had a longest gap of 2.2 to 3.4 s, and a run of 2,400 s had seven such restarts in its first 1,600 s, mostly of both streams of a lane.
All were within a second of a snapshot, and four had no failed link near the lane. [An earlier search](../token-tail.md#what-remains) had suspected slides.

**Cause.** At a snapshot, almost every stream gets a new route. If only one sender of a state has it, the next ring's members start with different versions. Their shares still fit, so both advance.
When the later version reached the other member, through a late relay or in a request for a share, that member started the stage again. Its partner was many steps ahead, and keeps only four shares.
Each waited for the other until the station's timeout, with the boards, so the lane's second stream stopped too.

**Why no test found it.** The fault seeds use a model of four layers, whose stage has four steps. About 10,000 random changes of route with delayed frames, on eight layers, did not reach it either.
With 24 layers, one of 6,300 did, without a failed link: one member of three waited at step 25, and the others at 41.

**Fix.** A member that has passed the handoff's layer on the same group and plan takes the new route from its present layer, and tells the others. That costs about 10 ms.
That was not enough for the middle member of three, whose neighbors can be a layer ahead. So a member does the same when a share of two steps ago is requested, which costs about 45 ms in all (simulated).

**Test.** `test_late_handoffs.py` delays one copy on the model of 32 layers, and the stream ended with `generation_stalled` without the fix. The real runs logged no messages, so that this caused their restarts is inferred:
it explains the time, the two streams, the missing link failures and the late host.

**Independent review of 08679b5e and 55c8c666 against the physics** (read, not run): no violation found. The pass continues from its layer's input, which exists once the previous step's work has ended and its shares have arrived.
That state travels in a charged handoff. The layer's steps are charged again, after the board's committed work.
