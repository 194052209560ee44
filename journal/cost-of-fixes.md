# What the fixes since 7519c25f cost the main job

**Question.** Pauses between passes, replicas in another order, the schedulers' probes and preemption at the scheduler all touch the main job. Is it slower?

`orbitmesh bench lumara --workload chat --duration 300` ran on real processes, on one machine of 32 cores, alternately at 7519c25f and a26af467. No token was wrong, and every run exited 0.

| Seed, start | Commit | ITL p50 / p99 / p99.9, ms | Longest gap, s | First token p50 / p99, s | Tokens/s | Refusals and errors | CPU per token, ms | p99 lateness, ms | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 103, 3,500 s | 7519c25f | 518 / 615 / 814 | 1.8 | 3.8 / 20 | 598 | 0 | 26.9 | 10.3 | 0.8 |
| | a26af467 | 518 / 554 / 586 | 1.2 | 3.7 / 17 | 600 | 0 | 25.0 | 2.3 | 0.2 |
| 7101, 1,200 s | 7519c25f | 517 / 554 / 610 | 1.8 | 3.6 / 13 | 607 | 0 | 23.4 | 2.1 | 0.2 |
| | a26af467 | 517 / 557 / 720 | 1.3 | 3.7 / 13 | 607 | 0 | 24.4 | 2.9 | 0.5 |
| 7102, 4,600 s | 7519c25f | 518 / 1,010 / 1,793 | 6.4 | 4.1 / 26 | 586 | 19 | 28.1 | 79 | 4.0 |
| | a26af467 | 517 / 563 / 675 | 2.6 | 3.6 / 13 | 607 | 0 | 25.8 | 2.9 | 0.5 |

**No cost shows, and no gain either.** Two of the three runs of 7519c25f were host-limited, so only seed 7101 compares like with like: 554 against 557 ms.
a26af467 precedes the spread of private prefixes and the last thresholds of [the CPU shortage](cpu-shortage.md), which this comparison therefore omits.
