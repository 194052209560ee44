# Where the main job's time goes

## The question

Before any speed work: which phase of a request is furthest from its limit, and are the boards busy, or waiting?
The answer needs the main job on 32 cores that run nothing else.

    python -m benchmarks.time_breakdown OUTPUT_DIRECTORY --workload chat

The phases come from the stations' timelines, the boards' shares from `GET /status` every 2 s, and the rest from the client's history.

## With the timetable (the behavior of 6d5362c)

One run at full size, measured on real processes at 49eef28: `lumara`, 400 sessions, 5% of links down, 562 tokens/s, no wrong token and no refusal.
The host was a virtual machine with 32 AMD EPYC cores. It used 18.7 of them, and was slightly host-limited (p99 lateness 6.1 ms, 0.4 cores of steal).

| Wait | Limit | Half done | 90% | 99% | Last | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Admission and seat (s) | 0.05 | 0.15 | 0.19 | 0.28 | 0.36 | 0.15 | 0.17 |
| Prefill (s) | 0.9, and 2.7 at 99% | 6.39 | 23.6 | 52.3 | 79.1 | 6.44 | 68.6 |
| Copy to the lane (s) | 0 | 0.51 | 1.28 | 3.25 | 6.00 | 0.77 | 1.58 |
| First pass (s) | 0.47 | 0.86 | 1.14 | 1.33 | 2.09 | 0.90 | 0.95 |
| HTTP and the token's save (s) | 0.05 | 0.07 | 0.09 | 0.11 | 0.19 | 0.07 | 0.08 |
| **First token (s)** | **1.4, and 3.2 at 99%** | **8.23** | **25.7** | **54.9** | **81.3** | 8.34 | 71.4 |
| New positions | | 38 | 140 | 418 | 738 | 39 | 469 |
| **Between tokens (ms)** | **472** | **521** | **544** | **577** | **3,361** | | |

The first-token rows cover the 695 requests that were sent after the warm-up and got a token, with interpolated percentiles. The benchmark's own p99, which also counts requests that still wait, is 70 s.

**The limits** are calculated. A token is 0.94 s of board time, and a pair halves it. A position crosses 32 layers in 0.9 s if nothing queues. The first token's limit is a
fluid model, in which all idle boards serve the shortest prompt first and copies are free. Admission and the save each need one round trip to the store.

### What the machines did

| Machines | Count | Busy: mean (p10 to p90) | Otherwise waiting for |
| --- | --- | --- | --- |
| Members of a lane | 666 | 87% (57 to 100%) | A lane's second stream. A held board counts as busy while it waits for a share: about 9% of a token (calculated from 472 of 521 ms) |
| Spares | 351 | 52% (27 to 78%) | Chunks from a slower worker before them, although about 30 prompts are in progress (calculated) |
| Changing between the two | 37 | 65% | |

- **Links** are almost idle. Copies move 152,000 KV rows/s, or 20 Gbit/s at full size before relays, and the fleet has about 3,900 Gbit/s (calculated).
  They cost host CPU: 100,000 packets/s are relayed, and 4,800/s are rerouted in the interpreter, because sources do not know the failed links.
- **Disks.** Satellites use none while they serve. The store is in the 0.07 s above, and on no gap between tokens.
- **Host CPU** per token: satellites 26.6 ms, stations 5.5, the store 0.9, the rest 0.2.

### Why the last ones were last

The slowest 1% of first tokens had more work: 469 new positions instead of 39. But they also advanced at only 7 positions/s, the speed of 6 boards,
while 170 boards' worth of time was idle. No fault or slow machine was involved. One prefill restarted after a timeout.

| The station's event at the gap | Gaps | p50 | p99 | Last (ms) | Of the slowest 1% | Of the slowest 0.1% |
| --- | --- | --- | --- | --- | --- | --- |
| None, which includes slides and detours | 136,666 | 520 | 569 | 3,130 | 824 | 80 |
| Another group in the same lane | 7,959 | 530 | 1,161 | 1,961 | 552 | 48 |
| A move to another lane | 178 | 548 | 1,805 | 2,001 | 73 | 15 |
| A restart, or a lost member | 43 | | | 3,361 | 5 | 3 |
| The second token | 653 | 517 | 563 | 631 | 1 | 0 |

### What follows

- Tokens are within 1.1 times their limit at the median and 1.2 at p99. Only the tail beyond p99 has room, and link failures cause it.
- First tokens are 6 times their limit at the median and 17 at p99, and the boards mostly wait. So the coordination of prefill must change.
- The copy and the first pass take 1.7 s of a typical request, against 0.47. After prefill they are next.

After the move to packages and the fixes of the store and the API (f287b02), one run with seed 21 gave the same picture: ITL 522 / 568 ms at p50 / p99, first tokens of 7.9 / 52 s,
578 tokens/s, 23.5 ms of CPU per token, and no wrong token, refusal or restart.

## With standing pipelines (0f43158)

The two commits ran alternately on one 32-core machine, on real processes, for 300 s instead of 360.
The three runs had the seeds 11, 12 and 13, and started 0, 1,000 and 2,000 s into the orbit. No token was wrong in any.

| | 6d5362c | Pipelines |
| --- | --- | --- |
| First token p50 (s) | 8.0, 7.7, 7.8 | 3.8, 3.8, **43** |
| First token p99 (s) | 61, 52, 56 | 17, 13, **163** |
| ITL p99 (ms) | 562, 559, 564 | 569, 562, **7,428** |
| ITL p99.9 (ms) | 909, 918, 971 | 703, 748, **77,574** |
| Longest gap (s) | 2.1, 2.8, 2.0 | 1.6, 1.5, **153** |
| Tokens/s | 566, 577, 574 | 595, 604, **224** |
| CPU per token (ms) | 26.3, 24.7, 25.7 | 28.0, 25.0, **95** |
| Refusals | 0, 0, 0 | 0, 0, **1,324** |
| Restarts after a timeout | 1, 2, 2 | 0, 0, **867** |
| Steal (cores) | 0.1, 0.0, 0.0 | 0.1, 0.0, **8.7** |

**The third run collapsed, and failed its verdict.** The hypervisor took 8.7 cores during it, which no run of the timetable had to bear. We do not know whether that started the collapse.
As in [the surge](pipeline-overload.md#what-happens), prefill fell to a quarter of its operations while relayed packets rose.

The first run's phases are below. The second differs by at most 0.2 s up to 90%.

| Wait (s) | Limit | Half done | 90% | 99% | Last | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Admission and seat | 0.05 | 0.12 | 0.14 | 0.20 | 0.25 | 0.12 | 0.12 |
| Prefill | 0.9 | 3.18 | 6.73 | 13.9 | 31.7 | 3.18 | 21.9 |
| Copy to the lane | 0 | 0.11 | 0.29 | 1.78 | 3.94 | 0.16 | 0.16 |
| The rest of the first pass | 0.47 in all | 0.26 | 0.50 | 0.68 | 0.95 | 0.29 | 0.23 |
| HTTP and the token's save | 0.05 | 0.07 | 0.08 | 0.09 | 0.17 | 0.07 | 0.08 |
| **First token** | **1.4** | **3.79** | **7.40** | **14.5** | **32.5** | 3.81 | 22.5 |
| New positions | | 39 | 152 | 555 | 1,380 | 42 | 853 |

Members were 92% busy and spares 54%. The slowest 1% had more work, and advanced at 39 positions/s instead of 7. Of the slowest 0.1% of the gaps, 41 of 119 were moves to another lane.

The median is 2.7 times its limit, and nearly all of the excess is in prefill. A typical prompt needs 1.5 s of stop time to enter and cross a pipeline (calculated). Hops, queueing and copies of cached rows are the other 1.7 s. [A later trace](prefill-latency.md) has their shares.
