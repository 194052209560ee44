# One stream that made a pass raise kept all others from being placed

**Found by** the author of [an earlier fix](unsaved-rebuild-crashes-stations.md), which only restarted the scheduler. No present trigger is known, so the test plants one.

**Cause.** Each new scheduler was given the same stream, and failed again.

**Fix.** `StreamQuarantine` withholds the streams that had changed since the last complete pass, and returns them in halves. One that fails alone stays withheld until it ends. Its station refuses it after 3 s if it has no slot.

**Not chosen.** Catching the exception around each stream would leave the scheduler's tables half updated, and most searches cover many streams. Bisecting all streams would take nine rounds on `lumara`, while usually only a few have changed.

**Cost.** Each failed round still restarts the scheduler, which takes up to a second. A client that resumes the stream starts that again.

**Test.** `test_stream_that_makes_every_pass_raise_blocks_no_other`.
