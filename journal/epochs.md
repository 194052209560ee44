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

## What failed

- A second deployment on one state directory cannot reuse epoch 1, so its preloaded disks name the wrong epoch.
  Leaving that to plan misses made the first two requests take 4.2 s and 2.0 s (measured, `small`). Stations now
  send those plans unasked, and the same requests took 0.47 s and 0.46 s.
- Six deliberate defects were put into the code to check the tests. One survived: retiring an epoch without
  waiting for a station that had not yet seen the commit. It now has a test.
