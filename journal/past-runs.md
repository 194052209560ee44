# Past runs

The manual gives one current figure for each case. These are the runs that it listed at 6d5362c, with the commits that they measured.

Every figure is measured on real processes at `time_scale` 1 unless it says otherwise, and every token was verified.
[Benchmarks](../docs/benchmarks.md#figures) defines the figures. The hosts are shared virtual machines with AMD EPYC
processors and CPython 3.11. A run with a p99 lateness above 5 ms is **host-limited**: its tail latency includes
the host's delays. Between hosts, traffic crossed software tunnels, and processors differed by up to a factor of 2.
*Steal* is the CPU time that the hypervisor gave to other machines, from `/proc/stat`. Rows are single runs.

## The main job

    orbitmesh bench lumara --workload chat --set emulation.start_time_s=T

Three runs each, at T = 0, 1,000 and 2,000, on an otherwise idle 32-core host.

| | Bands, at 3e6c2c3 | Fixed lanes, at 8b50e60 |
| --- | --- | --- |
| ITL p50 | 520, 520, 521 ms | 639, 644, 642 ms |
| **ITL p99** | **573, 562, 566 ms** | 766, 809, 760 ms |
| ITL p99.9 | 1,158, 846, 926 ms | 830, 1,012, 818 ms |
| Longest gap | 3.9, 1.8, 2.8 s | 1.1, 1.5, 1.1 s |
| Tokens/s | 563, 566, 564 | 471, 467, 469 |
| First token p50 | 8.2, 8.1, 8.1 s | 9.9, 10.2, 9.9 s |
| First token p99 | 67, 70, 66 s | 54, 57, 61 s |
| On time | 99.3, 99.6, 99.6% | 99.7, 99.7, 99.2% |
| Requests with a refusal or an error | 0, 0, 0 | 0, 0, 0 |
| CPU per token, and cores | 28 ms, 16 | 53 ms, 25 |
| Memory (proportional set size) | 21 GB at the peak | 14 GB at the end |
| p99 lateness | 3.6, 2.2, 2.8 ms | 6.9, 19, 3.0 ms |

At f77f24d, with all satellites paused for 1 s in the ramp, a run of 240 s at T = 2,000 had no refusal and no error.
At 6cc0937, one host-limited run at T = 0 without link failures, on 22 cores, had an ITL of 518 / 574 / 656 ms, 569 tokens/s and no error.
The table's p99 values are 1.00, 0.98 and 0.99 times that. Commits and hosts differ, so the ratio of promise 5 has a matched pair of runs only for [fixed lanes](#other-scenarios-and-loads).
At a7fb111, `--temperature 0.7 --top-p 0.9` changed the ITL of one host-limited pair of runs from 521 / 590 to 525 / 596 ms.

At ed3fb5d, alternately with 6d5362c (seeds 81 to 83, 300 s), the p99 ITL was 561, 554 and 555 ms against 597, 563 and 562, and p99.9 689, 603 and 608 against 890, 985 and 789.
First tokens took 3.7, 3.7 and 3.6 s at p50 and 18, 16 and 14 s at p99, against 8.3, 8.1 and 7.7, and 68, 70 and 58. The first pair had 0.5 and 2.2 cores of steal.
At 61c5795, one run (seed 92) had a longest gap of 2.4 s. At b6ef2348, one of 4.4 s remained (seed 103), so the deadlock that 08679b5e fixed was not the only cause of such gaps.
With 50 sessions, an early run of the pipelines had first tokens of 2.5 / 8.4 s, and one at 61c5795 with another seed 2.7 / 22 s.

### Longer runs

Contexts keep growing after the 360 s of `chat`, and prefill becomes the limit. At 0c0531a, a host-limited run of 2,400 s on 26 cores, with 1.6 cores of steal, kept promises 1 to 4.
It had an ITL of 533 / 704 / 1,309 ms, first tokens of 11 / 115 s and 539 tokens/s. Memory stayed between 32 and 36 GB from 1,140 s on.
It **failed** the goal of no error: of about 6,600 requests, 23 got `overloaded` within 17 s, and one got `generation_stalled`. [Their likely causes](bugs/303-long-runs.md) are fixed, but the run has not been repeated.

### Faults on bands

    orbitmesh bench lumara --workload faults --store etcd --duration 640

At f77f24d on 32 cores, promises 1 to 4 held. The run was host-limited, with 1.1 cores of steal. Output was 552 tokens/s through the satellite faults, fell to 292 after the partition,
and was back at 90% 110 s after the last fault. [The journal](bugs/301-collapse.md) has its course, and the failed runs of earlier commits.

At 6cc0937, [an independent check](promise-check.md#the-check-of-every-promise-on-lumara) of 400 mixed sessions under three large faults found no violated promise, and every stream finished.

With eight launchers on that machine, etcd and 400 sessions, one host was paused for 60 s and another replaced. No token was wrong or lost, but the run **failed**:
output fell from 458 to about 230 tokens/s and stayed there. The machine was already at its limit before the faults. That run preceded [a fix](bugs/302-worker-churn.md) of the same symptom.

At [10,000 satellites](scaling.md#10000-satellites), the scheduler saturated its core at about 2,200 streams.

### Overload on bands

Both runs were host-limited, and promises 1 to 4 held in both. The first shared its 32 cores with an almost idle cluster, and the second had 24 cores of a busy host.

| Command | Commit | Result |
| --- | --- | --- |
| `bench lumara --workload surge --duration 480` | 6cc0937 | **Failed** for one prompt that waited too long. Output stayed above 510 tokens/s in every 40 s. Two connections got `generation_stalled`, and first tokens took 169 s at p99 |
| `bench lumara --workload chat --deploy DIR` | e0f14e8 | Passed, with no refusal and a p99 ITL of 958 ms. The first band was still switching at the end |

## Roofline

Calculated for `lumara`. A token costs 0.94 s of board time, so a pair needs at least 473 ms and three members 315, before the exchanges that
their pieces cannot hide. At 400 sessions prefill needs the spare boards, so nearly all lanes are pairs. Changes of group are about half of the slowest 1% of the tokens.

`service.spare_price` trades first tokens for third members. In runs of 220 s, 0.15 instead of 1 changed the ITL p50 / p99 from 518 / 562 to 506 / 559 ms,
and the first token from 6.9 / 46 to 8.0 / 67 s.

## Placements

    orbitmesh bench lumara --workload single --placement P

| Placement | One stream, p50 ITL | SpaceMoE paper |
| --- | --- | --- |
| `mesh` | 464 ms | |
| `pipeline` | 946 ms | |
| `spacemoe` | 1,595 ms | 1,020 to 1,070 ms |
| `random`, before 8b50e60 | 6,750 ms | 5,280 to 5,300 ms |

These rows start at time 0, and the first three are at commit 3a456e9, and host-limited. Under `chat`, before 8b50e60, `pipeline` had a p50 / p99 of 958 / 1,017 ms at 339 tokens/s.
The paper's figures (arXiv 2605.00515) are quoted from notes
on it. They are lower than ours for these reasons:

- The board alone needs about 790 ms for a `spacemoe` token here, which leaves 250 ms of the paper's figure for
  propagation. In this shell an expert is up to 4 hops of 2.5 ms from its gateway, each way in each layer, and the
  next gateway is 4.5 ms on. The paper's phasing and seam rule are unknown.
- Polar subnets have no cross-plane links, so their experts are reached over detours. Failed links add more.
- An expert's output returns to its attention host. That costs `spacemoe` almost nothing on a grid, but gives
  `random` three long routes per layer instead of two.

## Host cost

Satellites use about 85% of [the CPU time](#the-main-job), which rises by half over a long run. `--store etcd` adds about 3 cores.

A host with too few cores [refuses](../docs/architecture.md#admission) what it cannot serve. Other programs that compete for the CPU cause
such refusals too.

## Fixed lanes

The remaining figures are for [fixed lanes](../docs/lanes.md), at commits up to 8b50e60. On `lumara` and `lumara-4x` that layout needs
`--set service.layout=lanes`.

Over a whole orbit (`--duration 5830`), `chat` on `lumara` had a p50 / p99 ITL of 664 / 799 ms and no refusal, and memory levelled off near 19 GB.

### Other scenarios and loads

| Scenario and workload | Hosts x cores | p50 / p99 ITL (ms) | Tokens/s | On time | p99 lateness | Remark |
| --- | --- | --- | --- | --- | --- | --- |
| `lumara`, `chat`, no link failures | 1 x 32 | 626 / 691 | 479 | 98.7% | 6.6 ms | |
| `lumara`, `--hot-expert-share 0.4` | 1 x 32 | 652 / 831 | 464 | 99.0% | 29 ms | Contended host. Busiest and median satellite 94% and 74% busy |
| `lumara-fast`, `chat` | 1 x 32 | 166 / 195 | 1,373 | 99.8% | 2.1 ms | First token 0.7 s at p50 and 3.7 s at p99 |
| The same, T = 1,000 | 1 x 32 | 166 / 197 | 1,373 | 99.7% | 2.6 ms | First token 3.8 s at p99 |
| The same, T = 2,000 | 1 x 32 | 166 / 195 | 1,373 | 99.9% | 2.3 ms | First token 3.4 s at p99 |
| The same at T = 0 for 200 s, no link failures | 1 x 32 | 163 / 185 | 1,372 | 100.0% | 3.4 ms | p99 with link failures over the same period: 188 ms |
| `lumara-fast`, 800 sessions for 130 s | 8 x 8 | 165 / 269 | 2,722 | 97.4% | 41 ms | |
| `lumara-fast`, 1,600 sessions for 200 s | 16 x 8 | 180 / 347 | 4,984 | 25% | 43 ms | |
| `lumara-small-memory`, `chat` | 8 x 8 | 970 / 1,373 | 335 | 98.9% | 30 ms | Busiest and median satellite 87% and 55% busy |
| The same with `service.frequency_placement=false` | 8 x 8 | 979 / 1,309 | 333 | 97.7% | 26 ms | 89% and 54% |
| The same with `--hot-expert-share 0.4`, placed by frequency | 8 x 8 | 960 / 1,297 | 338 | 98.1% | 23 ms | 92% and 55% |
| The same with a change of topic, for 330 s | 8 x 8 | 965 / 1,331 | 337 | 98.1% | 29 ms | 39 epochs, 3.5 GB moved, 5% of streams traced |
| `lumara-4x`, 1,600 sessions for 160 s, `time_scale` 1.5 | 24 x 8 | 612 / 801 | 1,993 | 96.1% | 36 ms | |

None of these runs had a refusal. The largest measured load of `lumara-fast` with a p99 within 200 ms is 400 sessions.
Simulated on `strip`, it is the equivalent of 1,200. Its first token misses the goal of 2 s at p99. The
longest 1% of the prompts need 2.8 s or more on an idle lane (calculated), because each position reads all earlier KV rows.

`lumara-small-memory` with `chat` needs 25 to 27 cores, so one 32-core host is at its limit. At commit b9de355, with no refusal:

| Run | p50 / p99 ITL (ms) | Tokens/s | On time | p99 lateness | Steal (cores) |
| --- | --- | --- | --- | --- | --- |
| T = 0 | 957 / 1,189 | 343 | 99.6% | 5.1 ms | 0.1 |
| T = 1,000 | 986 / 1,445 | 328 | 97.2% | 39 ms | 2.7 |
| T = 1,000, repeated | 957 / 1,177 | 343 | 99.6% | 9.0 ms | 0.7 |
| T = 2,000 | 957 / 1,172 | 344 | 99.4% | 4.7 ms | 0.6 |
| T = 0 for 200 s, no link failures | 897 / 1,081 | 367 | 98.9% | 5.8 ms | 0.3 |

Between 100 and 200 s, p99 with link failures is 1.11 times that without.

### Overload

`chat` on one host, with a surge from 400 to 1,600 sessions between 130 and 220 s. The run was not host-limited.

| Seconds | 100 to 130 | 130 to 160 | 160 to 190 | 190 to 220 | 220 to 260 | 260 to 300 |
| --- | --- | --- | --- | --- | --- | --- |
| p99 ITL (ms) | 765 | 780 | 777 | 806 | 827 | 813 |
| Tokens/s | 482 | 504 | 548 | 565 | 576 | 550 |

Refusals took at most 3.1 s, and no admitted stream got an error. They fell from 73 per second during the surge to 5 per
second at the end of the run, when streams of the surge still held slots.

### Moving weights

Every lane got a new epoch with 541 MB of further replicas, through `Controller.propose_lane`, under `chat`. The
figures cover the 15 to 20 s from the proposal.

| Scenario | Lanes at once | Transferred within | p99 ITL without / with the move (ms) | p99 lateness with it |
| --- | --- | --- | --- | --- |
| `strip`, 49 sessions, three seeds | All 8 | 8 s | 758 / 760, 747 / 748, 706 / 705 | 1.4 ms |
| `lumara` | All 64, beyond the limit of 8 | 13 s | 771 / 907 | 29 ms |
| `lumara`, on a contended host | 8 | 27 lanes in 18 s | 771 / 976, with 242 refusals (at 997472b, before a [fix](overload.md#long-lanes-on-one-host) of admission) | 45 ms |

The links carry a move at no cost to tokens. One host that also serves 400 sessions lacks the CPU for it.

### The simulator

`strip` with 49 `chat` sessions for 300 s has a p50 / p99 ITL of 639 / 733 ms in the simulator, and 638 / 728 ms on real processes.

### Faults

`--workload faults --store etcd` on one host keeps the first four promises on `lumara` and `lumara-fast`. The gaps
after the loss of one satellite, with a random satellite killed every 2 s at a context of 1,500 tokens:

| Scenario | Sessions | Kills | Affected streams that resumed | Longest gap |
| --- | --- | --- | --- | --- |
| `lumara` | 56 | 59 | 59 of 59 | 1.28 s |
| `lumara-fast` | 120 | 67 | 430 of 430 | 0.88 s |

Under the full `faults` load, the single losses cost at most 1.3 s on `lumara`. The loss of both members of a pair
ends their streams with an error. A resume then recomputes the context, which took up to 257 s on `lumara` and 26 s on
`lumara-fast`.

With `lumara` on eight hosts and etcd, one host after another was partitioned, paused, cut from power and replaced,
70 s apart. The first four promises held. Output fell from about 470 to between 200 and 380 tokens/s while the lost
contexts were recomputed, and that run ended before it had recovered. With eight launchers on one machine and 250 sessions,
the same sequence took output from 295 to 160 tokens/s. It was back at 288 three minutes after the empty host had started.
