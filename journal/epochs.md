# Epochs: stored records and reports instead of commands

## Problem

A lane must change its plan while any party may crash at any point, and a satellite may return with any
disk. The controller has no link to a satellite, must not be needed for tokens, and shares its host with
1,056 processes whose every message costs CPU.

## Decision

The store holds one record per lane, and that record is the whole state of a migration. Stations copy the
records. A satellite reports what it holds, and the station that receives the report answers with the
difference. The controller only writes records and asks satellites to report. First start, rejoin, a plan
miss, prepare and retire are all that one exchange, so there is no recovery path to get wrong separately.

## Options

Only the chosen designs were built. The others were rejected by reasoning, except where figures are given.

| Question | Rejected | Why |
| --- | --- | --- |
| Who tells a satellite its plans | The controller, with prepare, commit and retire messages | A wiped satellite could not rejoin with no controller, and a new leader would have to find out what the old one had sent |
| How satellites are fenced | A term number in every message | Not needed: a satellite hears only records that the store accepted, and ignores a lower revision |
| Revisions on disk | Saving them | With a new store and old disks, satellites would ignore every record. After a restart any record wins |
| Reports | One acknowledgement each | Doubles the traffic. The controller polls through other stations after 20 s of silence instead |
| First plans | One key per lane | More lanes than etcd allows operations in a transaction. One compressed value is 10 KB for 64 lanes |
| Lease | One key with an expiry time | Compares clocks, and each renewal would invalidate the leader's own writes in flight. The token and the heartbeat are separate keys |
| Timeouts | On the controller's clock | An isolated controller would fail the whole fleet and retire epochs in use. Its time advances only while stations report |

## Chunk size and pacing

Simulated, one run each: `small` with the `lumara` board, a model of 4 layers, two lanes of two sharded stages,
two streams of 200 tokens, no link failures. A transfer runs without pause across the pair link of one stage of
each lane. That is half of the stages, where one transfer on `lumara` crosses an eighth.

| Chunk | Share of link rate | Chunks per request | p50 / p99 ITL, ms | MB/s on the two links |
| --- | --- | --- | --- | --- |
| No transfer | | | 137.4 / 138.1 | |
| 1 MiB | 1.0 | 4 | 143.4 / 150.7 | 123, 75 |
| 256 KiB | 1.0 | 4 | 139.5 / 142.9 | 123, 43 |
| **256 KiB** | **0.4** | **4** | **139.2 / 143.6** | **50, 43** |
| 256 KiB | 0.4 | 1 | 140.5 / 143.8 | 50, 46 |
| 256 KiB | 0.2 | 4 | 137.8 / 143.7 | 25, 25 |
| 64 KiB | 0.4 | 4 | 136.7 / 138.9 | 50, 12 |

The guess that pacing would protect tokens was wrong: p99 follows the chunk size alone. Pacing stays because it
caps the messages per second that one transfer costs the host. 64 KiB disturbs least, but needs four times the
messages, and with a window of 16 chunks it fell to 12 MB/s on the slower link, too slow for the 810 MB of a
`lumara` satellite in 60 s. 256 KiB raises p99 by 4%.

## Cost and recovery times

Simulated, one run each, control plane only, all 1,056 satellites, 5% of links down:

| | `lumara` | `lumara-small-memory` |
| --- | --- | --- |
| Reports sent, and packets relayed, per second | 70 and 316 | 70 and 316 |
| Wiped satellite ready again | 17.6 s for 810 MB | 2.7 s for 67 MB |
| Member killed until its replacement is committed | 57 s, of which 37 s is detection | 41 s |
| Slowest call of `revise_lane` (host CPU time) | 30 ms | 8 ms |

No station had to supply a chunk. In 40 simulated runs on `small`, each with 40 random kills, pauses, wipes and
isolations among random migrations, every lane was serving and every satellite held exactly its assigned bytes
within 12 s of a check that began 61 s after the last fault started.

Measured on real processes, one run, `small` with 4 layers: a standby took over 5.2 s after the leader was
paused, and 603 MB moved and were committed in 16 s.

## Exchanges between full satellites

A member of `lumara-small-memory` has 15 MB free and an expert takes 16.9 MB, so an exchange cannot prepare the new
plan beside the old one. Only the first and last options were built.

| Option | Cost |
| --- | --- |
| Drain the lane | About 3 GB of KV copies for 20 streams (calculated), and impossible with one lane |
| Delete first, and let backup hosts serve meanwhile | A satellite would compute in an epoch whose blocks it lacks |
| One member gives up its attention block for a while | The stage has no standby, and every run is reopened twice |
| **Interim hosts** | Two epochs, and a round trip to a distant host for the moving experts in between |

The interim plan records the new assignment as its home layout, so the second epoch is the existing return from a
repair, and a new leader needs no further state. One layer on interim hosts adds about 25 ms per token (calculated), so a move
takes few layers. In the [simulated recoveries](expert-placement.md#when-to-move), the interim epoch lasted 11 to 21 s.

## Moving 500 MB per lane

Simulated at commit 0b4c609: `strip`, 48 `chat` sessions. One run was forked at 120, 150, 180 and 210 s, and each variant is compared with
the undisturbed run over the same seconds. Gaps were taken at the station, before the store.

| Variant, in all 8 lanes at once | MB per lane | Done after | p50 / p99 ITL, ms | Undisturbed |
| --- | --- | --- | --- | --- |
| A new epoch with replicas across the lane's pair links | 541 | 14 to 15 s | 639 / 744 | 635 / 742 |
| One member is wiped, and restarts after 0.5 s | 810 | 20 to 23 s | 714 / 970 | 638 / 741 |
| The same member is killed for 18 s | 0 | | 713 / 982 | 638 / 741 |

The transfer costs 0.3%. A wipe costs 31%, and so does the same absence without a transfer, because the partner computes
alone. The first variant calls `Controller.propose_lane`, which has no public interface. A workload file causes the
other two, with one member of each lane in `nodes`:

```toml
sessions = 24
duration_s = 135
ramp_s = 70
warmup_s = 110
[[faults]]
at_s = 110
action = "wipe"
duration_s = 0.5
nodes = ["sat-00-03", "sat-00-07", "sat-00-11", "sat-00-15", "sat-00-19", "sat-00-23", "sat-00-27", "sat-00-31"]
```

Measured on real processes with `orbitmesh bench strip --workload FILE`, one run each on 2 saturated cores: the wipe
moved 6,477 MB within 25 s. p99 ITL was 708 ms undisturbed, 1,297 ms with the wipe, and 1,181 ms with a kill for 21 s.
p99 lateness was 19, 107 and 82 ms, so these runs cannot show whether the transfer stays within 5%.

Later runs on an idle host could. A temporary patch made the controller propose, for each layer, one more replica of
expert 0 on the previous stage. On `strip` p99 changed by +0.3%, +0.1% and -0.1% in three seeds. On `lumara` it rose by 18%
and 27%, in runs whose host was saturated: the transfer needs about 0.6 cores per 8 lanes. `docs/performance.md` has the table.
A slower transfer would spread that cost, but would also lengthen every repair, so I left `LINK_SHARE` at 0.4.

With one member of each lane lost for good, the last repair was committed after 275 s. A migration could not share a
satellite with a retiring lane, which waits for its longest prefill, here over 120 s. It now starts if the memory
suffices for all plans, and the last repair was committed after 71 s. When the members returned with empty disks, the
lanes moved 810 MB each back to them in 22 to 34 s.

## Re-placement on and off

Simulated at commit 0b4c609, one run each. Two of the four lanes that are in use enter a polar zone at 540 s.

    orbitmesh simulate strip --workload chat --sessions 40 --duration 640 --set emulation.start_time_s=330 \
        --set service.replacement=false

| `service.replacement` | p50 / p99 / p99.9 ITL, ms | Worst minute's p99 | Longest gap | Tokens/s | Stream moves | KV copied | Restarts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `true` | 650 / 798 / 952 | 869 | 2.8 s | 47.9 | 66 | 32 GB | 4 |
| `false` | 660 / 917 / 1,324 | 987 | 5.4 s | 46.8 | 82 | 42 GB | 9 |

No weights move and no stream is refused in either. From 0 to 560 s, before those lanes slow down, p99 is 773 and 777 ms.

## What failed

- A second deployment on one state directory cannot reuse epoch 1, so its preloaded disks name the wrong epoch.
  Leaving that to plan misses made the first two requests take 4.2 s and 2.0 s (measured, `small`). Stations now
  send those plans unasked, and the same requests took 0.47 s and 0.46 s.
- Six deliberate defects were put into the code to check the tests. One survived: retiring an epoch without
  waiting for a station that had not yet seen the commit. It now has a test.

## Still open

- A prefill stays in the epoch in which it began, so a long prompt delays the lane's next migration.

## Intervals

- The controller asks the planner about each fixed lane every 30 s, or every 5 s if it has a failed satellite or can return home, and about two lanes a second at most.
- From 20 s of silence a satellite is polled through other stations, so the loss of its nearest station does not fail it. The timeout is 300 s while over a plane's worth are silent,
  because they probably return together, and their streams use other lanes meanwhile. A retiring lane does not wait for a station that is silent for 15 s.
- Activation counts cover decode passes, and have a half-life of 60 s, down to 5,000 positions per layer.
- A transfer has 16 chunks outstanding, and requests the missing ones again after 1 s. A source that sent nothing is replaced, and the received chunks are kept.
- A rejoining satellite gets the current plans and no history, so the cost does not depend on the length of the outage.
