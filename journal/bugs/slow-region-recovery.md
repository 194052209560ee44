# Open: saturated machines lose much output, and some streams recover slowly from a lost host

**Found by** two full-size runs of `benchmarks.lost_host` on real processes, with a p99 lateness of 50 to 430 ms. No token was wrong.
In one, 2 of the killed host's 17 streams and several others had no token for 30 s, and output fell to 54%. The other averaged a quarter of the normal output, and failed its verdict.

**Cause.** The same benchmark [meets its limits](../region-recovery.md#a-lost-host-on-a-machine-of-its-own) with enough CPU. When all hosts are late, [none is taken out](../slow-hosts.md), and the CPU time per token rose from 45 to 142 ms.
What that time was spent on is not established. An [audit](../promise-check.md) on starved cores also had resumes that got `generation_stalled` for 60 s.

**Slow recovery also occurs with spare cores.** In [the audit of b6ef2348](../promise-check.md#fleet-on-lumara), one of four hosts was killed for 19 s while the cluster used 15 to 18 of 24 cores. Output returned to 92% within 15 s of its restart,
but ten `default` streams had no token for 33 to over 83 s. Their connections ended with explicit errors, mostly `generation_stalled`, so promise 4 held. The cause was not examined.

**One launcher that loses much CPU time degrades too.** A run of the main job at b6ef2348 with 8.3 cores of steal and a p99 lateness of 360 ms had a p99 ITL of 2.7 s and 447 tokens/s.
544 requests had a refusal or an error, and two waited too long for a first token or an error, which failed the verdict.

Streams now [pause when CPU is short](../cpu-shortage.md), up to [a limit](severe-cpu-shortage.md). These runs were not repeated.

**Test.** None: it needs a full-size run.
