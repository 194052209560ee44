# Redundant work that hides half of each exchange

## Problem

A sharded step of work W takes W/2 + d, and both boards idle for d. A token has 64 such waits: 160 ms at
d = 2.5 ms. In the simulator, sharded pairs had a p99 of 807 to 1,003 ms, so they missed 800 ms.

## Options

| Option | Step time (calculated) | Verdict |
| --- | --- | --- |
| Let one member lead the other by d | W/2 + d | No gain |
| Exchange head outputs, and have both apply the output projection | W/2 + d at d = 2.5 ms | No gain |
| Send a partial sum in pieces while computing it | Near W/2 | The cost model charges whole operations. Not tried |
| Interleave a second token in the waits | W/2 + d | Adds throughput only. Preemption does it anyway |
| Speculative decoding | | The board is compute-bound, so k drafts cost k tokens, and p99 is the miss. Not tried |
| **Both members compute the middle d worth of units while their own shares are in flight** | W/2 + d/2 | Chosen |

With 16 head groups, each member sends 7 and both compute the other 2. With 4 slices per expert, each sends 3 of
its expert and both compute the remaining slice of each. The boards are charged for all of it. Any split gives the
same bits because sums are fixed point ([arithmetic.md](arithmetic.md)), which a fixed tree of float additions
would not allow.

## Gain by itself

Simulated on `strip`, 49 sessions, 220 s, with `service.overlap` off and on.

| Seed, start time | p50 / p99 off (ms) | p50 / p99 on (ms) | Tokens/s off, on | On-time off, on |
| --- | --- | --- | --- | --- |
| 0, 0 s | 708 / 807 | 634 / 740 | 54.4, 58.5 | 100%, 100% |
| 1, 200 s | 710 / 1,003 | 631 / 772 | 54.3, 56.9 | 97%, 91% |
| 2, 400 s | 712 / 833 | 645 / 795 | 52.7, 56.7 | 100%, 97% |
| 3, 600 s | 725 / 880 | 652 / 807 | 52.8, 57.8 | 100%, 100% |

## Where the time goes

Seed 0 with overlap, in ms per token. Service is the shortest time that the same stage took in the same role.

| Tokens | Total | Service | Queueing and repair | Between stages | Solo stages |
| --- | --- | --- | --- | --- | --- |
| Median | 635 | 572 | 22 | 41 | 0.07 |
| Slowest 1% | 753 | 630 | 77 | 46 | 1.7 |

Of the median's 572 ms, about 473 is half of the token's work and the rest is exchange. At the other three start
times the slowest 1% had 2.7 to 3.5 solo stages, because lanes near the poles had to carry streams.

## Cost

A token occupies 1.10 board-seconds instead of 0.94, and prefill had been using the waits. The median satellite's
utilization rose from 60-65% to 70-76%, and the median time to the first token rose in three of the four runs.
The flag was once carried in each pass, so that a policy could use the overlap only on slow lanes. I never built
one, and removed the field.
