# Open: recovery from a lost host is slow on saturated hosts

**Found by** a full-size run of `benchmarks.lost_host` on real processes, with a p99 lateness of 50 to 220 ms. After the kill, 2 of the host's 17 streams and several others had no token for 30 s, and output fell to 54%. No token was wrong.

**Likely cause.** Late link reports hid the region's interior, so routes led into it. [That is changed](../region-recovery.md#changes), and verified only in the simulator.

**Test.** None: it needs a full-size run.
