# A resume crashed the scheduler's station in a loop

**Found by** the independent test of the core, on real processes. With the store paused, a stream lost its holders in one ring, and its client disconnected at the end of the rebuild.
After all faults had ended, each resume got `overloaded`, and the scheduler's station died with `math domain error`: 15 times in under 40 s.

**Cause.** The rebuild covered tokens that were not saved yet. Since [the fix of bug 204](204-prefill-across-disconnects.md), a stopped job announces its rows, and the next generation
took that count as it was, although it has only the saved tokens. Its count of missing rows was negative, and the scheduler took the square root. Nothing caught an exception in a scheduler's pass.

**Fix.** A generation limits every source to its own context. Fixed lanes and the prefix index already did that.
An exception in a pass is now logged, and the next heartbeat starts a new scheduler, so the station keeps its connections. Simulated test clusters still raise it.

**Tests.** `test_resume_uses_a_stopped_rebuild_that_included_unsaved_tokens` and `test_exception_in_a_pass_replaces_the_scheduler_and_ends_no_connection` fail without their fixes.

**Rerun.** In the reproduction script no station crashed, and the first resume finished the stream.

**Later,** such a stream [was also kept from blocking the others](stream-blocks-scheduler.md).
