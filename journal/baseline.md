# The baseline

The tag `baseline` is commit `cf38af95447e1902e1fc62dd0e48b470267ba4c3`, the first that completed the main job.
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
