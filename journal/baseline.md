# The baseline

The baseline is commit `cf38af95447e1902e1fc62dd0e48b470267ba4c3`, the first that completed the main job.
Earlier commits had the whole system but collapsed under its load ([host-cost.md](host-cost.md)). The baseline
therefore already has sharded pairs, the overlap and the mypyc build. The gains of those are in their own entries.

Its first run, measured with `orbitmesh bench lumara --workload chat` on a shared 32-vCPU machine:

| Figure | Value |
| --- | --- |
| ITL p50 / p99 / p99.9 | 644 / 955 / 1,620 ms |
| Output | 464.5 tokens/s; 0 wrong of 143,787 |
| On-time share, refusals | 99.0%, 0 |
| First token p50 / p99 | 9.5 / 84 s |
| Host | 29.5 cores, 21.6 GB, p99 lateness 10.7 ms (host-limited) |

## Against later work

The baseline and edd98eb were run alternately on an otherwise idle 32-core host (measured).

| Start time | Baseline p99 ITL | Its violations of the 10 s promise | edd98eb p99 ITL | Its violations |
| --- | --- | --- | --- | --- |
| 0 s | 196,440 ms | 112 | 830 ms | 0 |
| 1,000 s | 62,402 ms | 52 | 841 ms | 0 |
| 2,000 s | 2,185 ms | 38 | 812 ms | 0 |

So the baseline's first run was its best: it needs slightly more CPU than that host has, and collapses. No token was
wrong in any run. The difference is host CPU and the stations' priority, and is not a gain in the emulated
constellation. The baseline's other figures from these runs were not kept.
