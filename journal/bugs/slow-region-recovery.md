# Open: launchers that share a saturated machine collapse, and recover slowly from a lost host

**Found by** two full-size runs of `benchmarks.lost_host` on real processes, with a p99 lateness of 50 to 430 ms. No token was wrong.
In one, 2 of the killed host's 17 streams and several others had no token for 30 s, and output fell to 54%. The other averaged a quarter of the normal output, and failed its verdict.

**Cause.** The same benchmark [meets its limits](../region-recovery.md#a-lost-host-on-a-machine-of-its-own) with enough CPU. When all hosts are late, [none is taken out](../slow-hosts.md), and the CPU time per token rose from 45 to 142 ms.
What that time was spent on is not established. An [audit](../promise-check.md) on starved cores also had resumes that got `generation_stalled` for 60 s.

**Test.** None: it needs a full-size run.
