# Fixed in simulation: a few starved hosts collapse a large fleet's output

**Found by** [the runs of `lumara-4x` on real machines](../scaling.md#lumara-4x-with-cells-on-real-machines), in two of three runs of 1,600 sessions. No token was wrong, and promises 1 to 4 held.

The hypervisor withheld 40 to 60% of some hosts' CPU time. Once such a host had no idle time left, output fell by half or more in the whole fleet, and was not back after 260 and 130 s, when the runs ended.
A host that loses its power costs a fifth of the output for 10 to 20 s, so a slow host is worse than a dead one.

| Counter, in the minutes before and during the collapse | Run 1 | Run 2a |
| --- | --- | --- |
| Retransmissions per second on the worst host | 310, then 15,000 | 185, then 26,000 |
| Dropped packets per second there | 1, then 10,000 | 0, then 2,300 |
| Relayed packets per second in the fleet | 0.6, then 1.5 million | 0.6, then 1.6 million |

**Causes,** from the counters and the code. None was isolated on those machines.

- In both runs the worst host had a band over a pole. It has no links between planes, so a silent neighbor leaves a packet only a long detour, through another satellite of the same host.
  Retransmissions, searches of the whole shell and held packets all run in the interpreter, and keep that host late. Its neighbors reached 90% in run 1, with almost no steal.
- In run 2a, the busiest station's host and the host of all its antennas were starved next. That station restarted about 350 streams in 8 s, in every cell.
  Then came 200 failovers and 1,200 moves between cells in 10 s, and the rows that were copied doubled.
- Congestion is the median lateness, which stayed near 1 ms. Nothing takes work or routes away from one late host.

**Fix.** [A starved host counts as lost](../slow-hosts.md), a late node retransmits one frame per timeout, and a station restarts only a few streams at a time. That page isolates the causes in a simulation.

**On real machines,** [one run with the fix](../scaling.md#run-3-after-the-fix-of-the-collapse) did not collapse, with up to 64% of steal on a host: 2,552 tokens/s, no error and a p99 ITL of 721 ms.
No host reported starvation in it, so it did not exercise counting one as lost. One run is weak evidence, because one of the three earlier runs had no collapse either.

Later runs did count real hosts as lost, and show that [several starved ones](several-starved-hosts.md) still cost most of the output.

**Tests.** `tests/faults/test_slow_hosts.py`, with a simulated CPU. `benchmarks.lost_host --cpu-share` starves a real launcher.
