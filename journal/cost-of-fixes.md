# What the fixes cost

`orbitmesh bench lumara --workload chat --duration 240`, at start times 0, 1,000 and 2,000, alternating the two commits on one otherwise idle 32-core host. Real processes, none host-limited, no wrong token.

| | 022d613 | b4ecd50 |
| --- | --- | --- |
| ITL p50, ms | 518, 518, 518 | 518, 518, 519 |
| ITL p99, ms | 559, 559, 559 | 559, 558, 560 |
| Longest gap, s | 2.0, 3.3, 1.8 | 3.6, 3.7, 1.7 |
| Tokens/s | 561, 559, 560 | 562, 561, 559 |
| First token p99, s | 39, 42, 44 | 47, 46, 46 |
| Errors | 0, 1, 0 | 0, 0, 1 |
| Stations' CPU per token, ms | 3.1, 3.0, 3.1 | 3.9, 4.1, 4.0 |
| All CPU per token, ms | 24.7, 24.6, 24.9 | 24.9, 26.0, 25.5 |

Token latency and output are unchanged. Stations use 30% more CPU, and the slowest first tokens are about 4 s later. I did not separate the causes.
The candidates are the scheduler's steps and its account of memory, the stations' claims on streams, and the synced witness files.

The same comparison with `--duration 200` for f77f24d, which adds the fixes of the collapse, of lost prefill workers and of the store's identity:

| | 022d613 | f77f24d |
| --- | --- | --- |
| ITL p50, ms | 518, 518, 518 | 518, 519, 519 |
| ITL p99, ms | 557, 557, 556 | 559, 556, 558 |
| Longest gap, s | 5.2, 14.5, 2.7 | 3.9, 2.3, 2.7 |
| Tokens/s | 566, 566, 565 | 566, 565, 566 |
| First token p99, s | 51, 55, 44 | 41, 51, 48 |
| Errors | 0, 1, 0 | 0, 0, 1 |
| Stations' CPU per token, ms | 3.2, 3.1, 2.8 | 4.4, 4.0, 4.0 |
| All CPU per token, ms | 25.0, 24.7, 22.9 | 26.6, 24.4, 25.0 |

So the later first tokens above were within the variation between runs, and the stations' CPU is the one measurable cost. Each bug's own file has the costs that these runs cannot show.

The same comparison for 360 s with 3e6c2c3, which has every fix but one of the schemas' key patterns:

| | 022d613 | 3e6c2c3 |
| --- | --- | --- |
| ITL p99, ms | 564, 566, 572 | 573, 562, 566 |
| Tokens/s | 565, 566, 565 | 563, 566, 564 |
| First token p99, s | 59, 54, 58 | 67, 70, 66 |
| Errors | 0, 1, 0 | 0, 0, 0 |
| Stations' CPU per token, ms | 3.0, 3.0, 3.1 | 4.4, 4.1, 4.7 |
| All CPU per token, ms | 25.3, 25.2, 25.6 | 27.5, 25.9, 29.0 |

Here the slowest first tokens are about 9 s later in the median, beyond the variation between runs, and the CPU time per token is 9% higher.
