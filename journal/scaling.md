# Growth with satellites and sessions

## Problem

The mesh should have no central bottleneck up to 10,000 satellites. Runs on real processes at that size are limited
by host CPU, which hides what any one node costs. So the planner was timed by direct calls, and the nodes in the
simulator, which counted messages and store transactions and took the thread CPU time of each event. Every row is one
run on a shared host, from source without mypyc. Shells other than 33 × 32 are `lumara` with another plane and slot
count: 8 × 32, 66 × 64 and 100 × 100.

## The planner

Measured CPU time. The repair is one call of `revise_lane` with one failed satellite, the first and second time.

| Scenario | Satellites | Lanes | Contact plan and planning (s) | Plan (kB) | Compressed (kB) | One repair (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| `lumara` | 256 | 32 | 0.5 | 76 | 3 | 39, 22 |
| | 1,056 | 64 | 1.0 | 231 | 10 | 73, 34 |
| | 4,224 | 176 | 2.7 | 728 | 40 | 175, 86 |
| | 10,000 | 500 | 4.0 | 2,059 | 97 | 282, 138 |
| `lumara-fast` | 1,056 | 128 | 0.6 | 453 | 12 | 129, 66 |
| | 10,000 | 625 | 2.4 | 2,525 | 95 | 620, 296 |
| `lumara-small-memory` | 1,056 | 15 | 1.0 | 61 | 15 | 18, 11 |
| | 10,000 | 147 | 2.7 | 628 | 153 | 123, 74 |

Planning 10,000 satellites takes at most 4 s, against a limit of 10 s. The first plan is one compressed store value,
far below etcd's 1.5 MiB. A satellite receives only the lanes that name it, at 2 to 4 kB each.

## The running cluster

Simulated, with 12 stations and 2 controllers. Idle rows cover 60 s. The others cover 20 s of turns with 4 prompt
tokens and about 25 output tokens, so requests start far more often than in `chat`. Station CPU omits HTTP and the store
client, which the simulator does not run.

| Satellites | Sessions | Tokens/s | Reports per satellite and minute | Load broadcasts/s | Store writes/s | Store reads/s | CPU per station (ms/s) | CPU per controller (ms/s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 256 | 0 | | 4.0 | 132 | 6 | 27 | 2.2 | 0.6 |
| 1,056 | 0 | | 4.0 | 132 | 6 | 27 | 3.0 | 1.2 |
| 4,224 | 0 | | 4.0 | 132 | 6 | 27 | 10.0 | 6.8 |
| 1,056 | 25 | 37 | 4.0 | 173 | 40 | 28 | 7.2 | 2.3 |
| 1,056 | 100 | 140 | 4.0 | 316 | 148 | 28 | 15.9 | 3.5 |
| 4,224 | 100 | 152 | 4.0 | 328 | 159 | 28 | 23.5 | 10.9 |

Control messages per satellite are constant. The store gets one transaction of 125 bytes per token, whatever the size
of the shell. A station's CPU grows by about 1 ms per token of the whole cluster, divided among the 12 stations, and
less than linearly with satellites. Every controller receives every report, which costs 1% of a core at 4,224.

## What grew faster than needed

| Cost | Growth | Change |
| --- | --- | --- |
| Each launcher read all lane records every second | Lanes × hosts: 0.7 MB/s per host at 4,224, once every lane has changed (calculated) | It reads the revision key, and the records only after a change |
| An open dashboard encoded all superseded plans every 5 s, and the launcher kept them decoded | With the length of the run, up to 8,192 plans | The dashboard gets the current plans, and superseded ones stay encoded |
| `bench` decoded the whole status every 5 s | Satellites | It decodes the sampled fields ([measurement](measurement.md)) |

## Still open

Traffic and lateness between hosts are in [host-transport.md](host-transport.md).

- **A satellite's route tree covers the whole shell,** so the fleet's routing cost is quadratic. A periodic report,
  which builds one tree, took 0.5, 0.7 and 3.6 ms at 256, 1,056 and 4,224 satellites. That is nothing for one board,
  but an emulating host pays it for every satellite. With 100 sessions, the satellites' CPU time per token was 26 ms
  at 1,056 and 50 ms at 4,224, where tokens also take 1.7 times as many frames. An idle simulation of 10,000 satellites
  was stopped after 7 minutes at 10 GB, with no result. A search that stops at its destination would bound the cost.
- **A repair rebuilds the memory ledger of all lanes,** and a controller revises two lanes per second. At 10,000
  satellites one pass over 500 lanes takes 250 s instead of 30 s (calculated), although repairs come first.
- **Load broadcasts go from every station to every other,** so they are quadratic in stations: 132 messages/s with 12,
  and 9,900 with the limit of 100 (calculated).
- **400 sessions have no row.** That simulation did not finish in its time limit. All sessions started within 4 s, and
  29 streams on one lane restarted after a timeout, with one member silent. The cause is not known.

## Bands at 10,000 satellites

Measured by direct calls on 100 × 100 satellites, in single runs. Creating the deployment takes 2.7 s with a filled Numba cache, and the first
plan is 23 kB in the store. Its 50 bands leave 10 of 60 hosts without satellites, so 25 or 50 hosts suit it.

- **Launchers** each polled every other five times a second, and fetched all its nodes' status every second. On 50 hosts that is 245 requests
  and 10,000 decoded statuses per second and launcher. A launcher now makes at most 40 requests per second, with 1,600 statuses (all calculated).
- **A route tree** takes 0.18 ms instead of 2.4 ([compiled-relay.md](compiled-relay.md)), and its link delays 0.3 ms. [route-search.md](route-search.md) bounds it.
- **The scheduler is the limit.** Driven with 3,200 streams, 29 new prompts and 10 rounds per second under `cProfile`, a development version with the
  prefill timetable needed 9.4 cores with the old route search and 4.3 with the new one. With 320 streams on `lumara` it needed 0.1. Of the 4.3, the choice
  and review of workers took 1.8, the stations' complete lists of streams 1.1, and the search for seats 0.7.

## Bands on real machines

Measured on real processes, in single runs, with etcd, on virtual machines of 8 cores whose traffic crosses software tunnels. The
slowest machine is about half as fast as the fastest. Each host runs `orbitmesh up`, and the last also `orbitmesh bench --url`. No token was wrong.
[promise-check.md](promise-check.md#host-faults-on-eight-machines) has the runs with host faults.

### `lumara` on eight hosts

| Commit | ITL p50 / p99 / p99.9 | First token p50 / p99 | On time | Tokens/s | Errors | Longest gap | p99 lateness | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c2d4dec | 527 / 742 / 1,285 ms | 11 / 109 s | 91% | 530 | 4 | 40 s | 28 ms | 2.3 cores |

The run is host-limited, although the cluster uses only 32 of the 64 cores. With 200 sessions and 17 cores, p99 lateness is 2 ms and p99 ITL
about 550 ms (601857d). A token costs 60 ms of CPU: 47 in satellites, 5 in stations, 5 in etcd and 2 in launchers.

### 10,000 satellites

601857d, 100 × 100 on 17 hosts, `chat` with 4,000 sessions and `station_exponent` 0 for 160 s, at `time_scale` 6. The estimate had been 3. The cluster
was ready within 2 minutes. **The run failed: the scheduler saturates its core at about 2,200 streams, even at a sixth of the speed.**

| Emulated seconds | Streams | Tokens/s | ITL p50 / p99 / p99.9 |
| --- | --- | --- | --- |
| 40 to 70, in the ramp | 1,600 to 2,500 | 3,271 | 472 / 714 / 8,737 ms |
| The same, without the scheduler's station | | 3,128 | 472 / 648 / 772 ms |
| 100 to 160, with the gaps that were still open | Over 3,200 | 1,710 | 466 / 23,986 / 76,656 ms |

- Of that station's CPU time, 85% was in `BandScheduler.schedule`: 63% in `WorkerChooser.place_job`, and 14% in the search for seats.
- The scheduler runs in the station's event loop. By 61 s that station had saved less than half as many tokens as the others, and 53 of its store requests had failed.
- From about 73 s output fell, and at 115 s two stations were saturated. The likely cause is that late heartbeats made other stations start a scheduler.
- 14,477 requests were refused or got an error. **Promise 4 was violated 168 times:** a connection stalled for 9.8 s, and its running station sent no error.

CPU time per token in ms, which equals cores per 1,000 tokens/s:

| Run | Satellites | Stations | etcd | Launchers | All |
| --- | --- | --- | --- | --- | --- |
| 1,056 satellites, 530 tokens/s | 47 | 5.2 | 5.2 | 2.2 | 60 |
| 10,000 satellites, 3,220 tokens/s in the ramp | 65 | 6.5 | 6.3 | 10.6 | 89 |
| 10,000 satellites, after the warm-up | 158 | 23 | 10 | 20 | 212 |

Launchers poll in wall-clock time, so `time_scale` 6 inflates their share. In the ramp the stations sent the store 2,700 requests per emulated second. At
`time_scale` 1 that would take about 7 cores for each etcd member, and 1.7 for the average station, whose process can use only one (calculated). So the
scheduler is the first limit, and 12 stations are the next.

## `lumara-4x` with cells on real machines

### The questions, written before the runs

1,600 sessions make about 2,400 tokens/s. Their satellites need 55 cores of the 32-core machine's kind and about 90 GB, so that machine cannot run them at `time_scale` 1. Mock satellites
show neither the relays' load nor lateness, and no real satellites have run more than a small shell with cells. Only several machines can answer these:

1. Does `lumara-4x` serve 1,600 sessions of `chat` at `time_scale` 1 with etcd, with every token correct, no refusal or error, a p99 ITL within 600 ms, and first tokens within
   1.25 times those of `lumara`, which is 5.1 s at p50 and 25 s at p99?
2. With one host's power cut at that load, and later a partition of 60 s, do promises 1 to 4 hold, and is the output back at 90% within 60 s of each?

**The size.** At the 47 ms per token [above](#lumara-on-eight-hosts), the satellites need 113 cores (calculated). Lateness rises steeply on a host that is over half busy, and the 32 bands
divide among 16 or 32 hosts. So 32 hosts of 8 cores get one band each, and would be 44% busy, where 16 would be 88%. Stations and etcd need about 25 cores, and get four hosts of 8 without
satellites. The clients get one of 4. That makes 292 cores.

### Run 1: 32 hosts of satellites, and a collapse

391cb65, seed 61, on virtual machines with AMD Zen 4 cores, whose traffic crosses software tunnels. All 37 hosts were ready after 72 s. **The run failed.**

| Seconds | Tokens/s | ITL p50 / p99 | Satellites' CPU per token | Steal | Refusals and errors |
| --- | --- | --- | --- | --- | --- |
| 20 to 40, in the ramp | 833 | 479 / 912 ms | 51 ms | 72 cores | 0 |
| 60 to 80 | 1,885 | 479 / 828 ms | 34 ms | 52 cores | 0 |
| 80 to 95 | 2,168 | 480 / 1,099 ms | 37 ms | 61 cores | The first ones |
| 100 to 360 | 1,039, and 288 at the end | 490 / 1,849 ms | 91 ms | 47 cores | 9,744 requests in the whole run |

The estimate of the CPU was too high, and I had not expected the steal, which led to [a collapse](bugs/slow-host-collapse.md). From 80 to 95 s the satellites' hosts computed for 29 to 52% of the time, and the hypervisor withheld 21% more on average, and up to 56%.
On the earlier eight hosts that was 4%. So the median host was 58% busy and the worst 93%.

**Run 2 therefore has 64 hosts of satellites,** one for each band of each cell, which halves their load. Stations get six hosts, and etcd three of 4 cores: 576 cores in all. It asks the same two questions.

### Run 2: 64 hosts of satellites

14f5eb1, which also requests lost token reports instead of restarting. All 74 hosts were ready after 78 s. Run 2a (seed 62) had no faults, and run 2b (seed 63) followed on the same cluster.
The hypervisor again withheld 20% of the satellites' hosts' time, and up to 66% on single ones. They computed for 12 to 43% of it.

| Run and seconds | Tokens/s | ITL p50 / p99 | First token p50 / p99 | Requests with a refusal or an error | p99 lateness |
| --- | --- | --- | --- | --- | --- |
| Required | | 600 ms at p99 | 5.1 / 25 s | 0 | |
| 2a, 100 to 200 | 2,514 | 480 / 1,144 ms | 4.3 / 19 s | 0 | 18 to 79 ms, by 10 s |
| **2a, 100 to 360** | 1,938 | 483 / 1,260 ms | 5.5 / 111 s | 3,403 | 158 ms |
| 2b, 100 to 130, before the faults | 2,553 | 481 / 763 ms | 3.8 / 20 s | 0 | 17 to 30 ms |
| **2b, 100 to 480,** with three faults | 2,455 | 476 / 1,191 ms | 5.0 / 31 s | 317 | 21 ms |

**The answer to question 1 is no, on these machines.** It has two limits:

- **The collapse.** Run 2a served its first 210 s without an error. Then [a few starved hosts](bugs/slow-host-collapse.md) took the output down to 1,072 tokens/s, and it was at 1,822 at the end. Twice the hosts only postponed that.
- **A delay after the lanes, probably the store's.** Outside the collapse, the mean of a stream's ten consecutive gaps had a p99 of 577 to 662 ms. A gap over 700 ms was typically followed by one of 350 to 450, and the arrivals per 100 ms
  of the six station hosts were correlated by 0.2 to 0.9. In run 2, traced tokens had the same tail whatever the steal of their lane's host. etcd's hosts were 44 to 86% busy, including up to 33% of steal, so
  4 cores were too few. The clients' own p99 lateness was 29 to 67 ms. The time of a save was not recorded.

I had guessed that the tail came from the lanes' hosts. That held in run 1, whose traced tokens had a p90 of 555 ms on hosts with under 5% of steal, and 838 with over 30%.

**The answer to question 2 is yes.** The faults of run 2b hit whole machines from outside. They were added to the history afterwards, as kills and pauses of those machines' nodes, so that the checker accepts a broken connection only there.

| Fault | Lowest output in 10 s | Back at 90% | Gaps over 10 s, across a resume | Longest |
| --- | --- | --- | --- | --- |
| No power for the host of 66 satellites with the busiest station's antennas, started again after 30 s | 82% | Within 20 s | 76 | 57 s |
| No power for the busiest station's host and for an etcd member's, started again after 30 s | 81% | Within 30 s | 172 | 39 s |
| A partition of 60 s: a scheduler's host with two stations, an etcd member, and 66 satellites | 89% | Within 30 s of its start | 52 | 33 s |

The further goal that no stream waits over 10 s is missed. Those streams got `overloaded` or `generation_stalled` in time, and resumed.

| Verification | Tokens, all equal to the reference | Read again | Traced | Promises 1 to 4 | Verdict of `verify` |
| --- | --- | --- | --- | --- | --- |
| Run 1 | 402,255 | 65,083 | 4,109 | Hold | Failed, for the collapse |
| Run 2a | 642,136 | 49,956 | 7,634 | Hold | Failed: 7 requests waited too long for a first token or an error |
| Run 2b | 1,076,573 | 66,025 | 11,058 | Hold | Passed |

CPU time per token from 100 to 200 s of run 2a:

| Satellites | Stations and schedulers | etcd | Launchers | Controllers | All | Clients |
| --- | --- | --- | --- | --- | --- | --- |
| 35.8 ms | 2.9 | 1.5 | 4.3 | 0.1 | 44.6 | 0.12 |

The busiest process of a station took 0.52 cores, and an etcd member up to 1.4. One host over a pole relayed up to 39,000 packets/s, four times the mean. The two clusters cost 51 and 190 core-hours.

**The next run,** I concluded then, should first fix the collapse, give etcd 8 cores per member, and record the time of each save. It needs machines with under 5% of steal to say anything about 600 ms.

### Run 3: after the fix of the collapse

**The question, written before the run.** [The fix](slow-hosts.md) has only been simulated, and only many machines give this load and real steal. Does run 2a's layout, with 8 cores per etcd member and
[late shares](late-shares.md), now avoid the collapse for 360 s? How near is it to the limits: no refusal or error, a p99 ITL of 600 ms, and first tokens within 4.6 s at p50 and 20 s at p99?

b6ef2348, seed 71, one run on real processes. The controllers shared the stations' hosts, and the clients had 8 cores. At the start, [15 launchers exited](bugs/first-start-outdated-claim.md), and were started again before the workload.

**The fleet did not collapse, and only the p99 ITL missed its limit.** All 802,986 tokens equal the reference, 20,925 were read again, 7,173 were traced, and promises 1 to 4 hold.

| Run and seconds | Tokens/s | ITL p50 / p99 | First token p50 / p99 | Requests with a refusal or an error | p99 lateness |
| --- | --- | --- | --- | --- | --- |
| Required | | 600 ms at p99 | 4.6 / 20 s | 0 | |
| 2a, 100 to 360 | 1,938 | 483 / 1,260 ms | 5.5 / 111 s | 3,403 | 158 ms |
| **3, 100 to 360** | 2,552 | 479 / 721 ms | 4.09 / 19.98 s | 0 of the whole run's 5,111 | 17 ms |
| 3, 100 to 200 | 2,562 | 478 / 732 ms | 4.0 / 23 s | 0 | |
| 3, the range of the 20 s intervals from 100 s | 2,527 to 2,625 | 601 to 797 ms at p99 | 13 to 26 s at p99 | 0 | |

The first tokens' p99 has no margin, and was 31 s at the end of the ramp. The longest gap was 2.9 s after the warm-up, and 3.2 s in it. The fleet had no failover, 6 restarts and 69 moves.

| Hosts, from 100 to 360 s | Computing | Steal | Highest steal in 20 s |
| --- | --- | --- | --- |
| 64 of satellites | 17 to 37% | 18% on average. 10 hosts had over 30%, and the worst four 44, 44, 60 and 64% | 67% |
| 6 of stations | 23 to 32% | 9 to 14%, and 51% on one | 58% |
| 3 of etcd | 25 to 29% | 5, 11 and 17% | 31% |
| The clients' | 12% | 5% | 12% |

A token took 43.3 ms of CPU: 34.0 in satellites, 4.2 in launchers, 3.4 in stations, 1.6 in etcd and 0.1 in controllers. The cluster cost 196 core-hours.

**What it does not show.**

- No launcher logged `starved` or `takes work again`, so no host counted as lost, and that part of the fix has still not run on these machines. The steal was as high as in run 2.
  The limits on retransmissions and restarts, late shares or etcd's cores may have prevented the collapse. So may chance: one of the three earlier runs had none either.
- The cause of the remaining 121 ms was not isolated. The run is host-limited, and the time of a save was again not recorded.

### The clients and the verification at this size

Against a stub on the 32-core machine, the one process of `bench` received 7,000 tokens/s of 4,000 sessions with 0.36 to 0.46 cores, and its longest callback after the start took 47 ms (two runs, on shared cores).
At the 0.12 ms per token above, `lumara-10x` would take 0.75 of its core (calculated), which is too near the limit for its timestamps. Verifying run 1 took 0.53 ms of CPU per token, so a run of `lumara-10x` needs about 20 core-minutes.
