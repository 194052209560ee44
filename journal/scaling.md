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
- **A route tree** takes 0.18 ms instead of 2.4 ([compiled-relay.md](compiled-relay.md)), and its link delays 0.3 ms. It still covers the whole shell.
- **The scheduler is the limit.** Driven with 3,200 streams, 29 new prompts and 10 rounds per second under `cProfile`, a development version with the
  prefill timetable needed 9.4 cores with the old route search and 4.3 with the new one. With 320 streams on `lumara` it needed 0.1. Of the 4.3, the choice
  and review of workers took 1.8, the stations' complete lists of streams 1.1, and the search for seats 0.7.
