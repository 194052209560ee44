# Open: recovery from a lost host is slow on saturated hosts

**Found by** a full-size run of `benchmarks.lost_host` on real processes, with a p99 lateness of 50 to 220 ms. After the kill, 2 of the host's 17 streams and several others had no token for 30 s, and output fell to 54%. No token was wrong.

**Likely cause.** Late link reports hid the region's interior, so routes led into it. [That is changed](../region-recovery.md#changes), and verified only in the simulator.

**It also occurs with spare cores.** In [the audit of b6ef2348](../promise-check.md#fleet-on-lumara), one of four hosts was killed for 19 s while the cluster used 15 to 18 of 24 cores. Output returned to 92% within 15 s of its restart,
but ten `default` streams had no token for 33 to over 83 s. Their connections ended with explicit errors, mostly `generation_stalled`, so promise 4 held. The cause was not examined.

**Test.** None: it needs a full-size run.
