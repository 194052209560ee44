# Open: with a sixth of the CPU that it needs, the main job still collapses

**Found by** an independent tester, who left `lumara` 4 or 3 cores for a minute at the peak of `chat`. With 3, output fell from 610 to 5 tokens/s, and 302 streams waited over 30 s.

**Cause.** Nothing slowed admitted streams. Tokens queued inside their passes, whose timeouts then took the remaining CPU time.

**Fixed in part.** Streams [pause between passes](../cpu-shortage.md), which has all runs. Where the main job needs 13 cores, the tester's script passes with 4 and with 3, with no error in an admitted stream.
With 2 there, or with 3 on a machine where it needs 18, promises 1 to 4 hold, but output falls to nearly 0, and most streams wait over 30 s. It returns within about 50 s of the cores.

**What remains,** inferred. The stations take over a core, and the rest does not clear the backlog of the first seconds before the streams' 8 s have passed. Their resumes and requests then keep the wait so long that no pass ends.
The pause cannot grow, because of that same limit, and nothing ends some streams early so that the others continue. The stations were not profiled.

**Tests.** `test_output_follows_the_cpu_time_and_returns_with_it` passes with a fifth of the CPU time, and is marked as expected to fail with a hundredth.
