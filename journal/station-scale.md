# The busiest station of a large fleet

With 4,000 sessions on `lumara-10x`, the busiest of 48 stations has about 690 streams, 1,350 tokens/s and 6 new streams a second. The target was half a core
and a p99 gap within 50 ms of the satellites' own. **One process carries that load, and misses both limits:** see [the result](#result). Such a station now has [workers](station-workers.md).

Every figure is a single run on a 32-core machine that other work kept busy. A plain Python loop took 0.8 s per 10 million additions then, and the profile is bound by memory.
An idle machine should need less CPU, but that was not measured.

## The mock

`benchmarks/mock_fleet.py` answers for all satellites after fixed delays. An earlier estimate replaced the station's `Network`. This one keeps it: each satellite with a ground link is
a node with the real link layer, so the stations' frames, acknowledgements and route searches count. It has no queues, slides, mirrors or controllers, and checks no token.

- A round of 4,000 link reports at once kept the mock's process busy, and its late tokens counted as the station's gap. Run 1 has that error. The reports now take 4 s.
- The simulation overstates CPU: all nodes share one core's caches. At 22 new streams a second it charged the busiest station 1.3 cores without HTTP.
- `station_load` runs two stations, so it omits the broadcasts of 46 peers. In the simulation a median station, with its own streams and all broadcasts, took 0.05 to 0.09 cores.

## Result

Measured on real processes with `python -m benchmarks.station_load --ramp-s 80 --steady-s 40 --store-directory /dev/shm`. The variants of a run ran side by side. Figures cover the last 40 s.

| Run 1 | Tokens/s | Refused | Cores | p99 gap per 10 s (ms) |
| --- | --- | --- | --- | --- |
| Before, at 72a0e36 | 1,003 | 363 | 0.85 | 991 to 1,708 |
| With the store's groups, and the changes below but the last two | 1,352 | 0 | 0.76 | 715 to 962 |
| Also polling every 3 ms | 1,347 | 0 | 0.77 | 705 to 975 |
| Polling, and CPython's garbage collections | 1,365 | 0 | 0.83 | 1,302 to 1,522 |

The only run with the last two changes and the spread link reports shared 16 cores with a load average of 160 to 340. It reached about 450 tokens/s, with many refusals and a p99 gap of about 900 ms.
The likely cause is the starved scheduler, which needs most of a core for 10,000 satellites, but that was not verified.
At 690cdf8, on 16 cores of its own while simulations filled the other 16, the benchmark's defaults gave 1,325 to 1,372 tokens/s with no refusal, 0.97 to 1.0 cores and a p99 gap of 679 to 778 ms.
The scheduler's station took 0.8 cores. One process is therefore at its limit, and the workers are needed.

With the main job's load (`--scenario lumara --sessions 400 --all-stations --store embedded`), the 12 stations and the scheduler took 2.08 ms per token before, and 1.76 ms after.
Both ran side by side on overloaded cores. Real satellites evict more of the caches, and that case was not measured.

## The changes

Shares are of the busiest station's CPU, from a sampling profiler. The total changed between profiles, so they show only which part shrank.

| Change | Before | After |
| --- | --- | --- |
| Collect garbage by time or memory growth | Five full collections of up to 180 ms in 16 s, and young ones of up to 37 ms: 10% | One every 5,000 times its duration |
| Check a decoding stream at its token's deadline | `check_deadlines`: 10.7% at 420 streams | 5.0% at 690, most of it for starting streams |
| Send the scheduler only changes | `_send_requirements`: 4.6% at 420 streams, growing with streams times reports | 2.0% at 690 |
| Skip reports of intermediate layers, and calls of `update_holders` with nothing to copy | `_advance_phase`: 21% | 13% |
| Compute the typical token time once, and cache each token's bytes | 2.3% and 1.4% | 0 and 1.2% |
| One batch of broadcasts per peer | Calculated: about 2,000 datagrams/s from the busiest station | At most 500, besides direct messages and full batches. CPU not measured |
| A prefix index of a million digests, read from one peer | One dict per digest, and 47 copies for a new station | A dict only for shared digests, and one copy. CPU not measured |
| Index a prefill plan's workers once | 14% of a simulated station that starts 10 streams a second | Not profiled |
| Scan the generations once per tick | 5% | Not profiled |

Placements already carried only changes: the scheduler sends those that differ from the station's last report, which also repairs a lost or reordered one. They got no numbers of their own.
The scheduler still receives complete lists, which `RequirementDecoder` rebuilds, so none of its rules changed. A stream's length reaches it up to 8 tokens late.

## What did not work

- **Polling instead of waking up.** Above 1,000 arrivals a second the driver polled every 3 ms. It gained nothing, because a busy process finds several events per wake-up anyway. It was not committed.
- **Pacing only the full collections.** Young collections still took 9%: freed old objects offset the count of new ones, so a generation of "3,000" held far more. They found 90 objects a second.
  Without them a cycle that holds a request's body could stay for minutes, so growth of the resident memory also starts a collection.
- **Skipping reports only while no satellite is lost.** Among 10,000 satellites some are always cut off, so that condition never held. It now looks at the job's own losses.
- **Expecting tokens to dominate.** At 36 tokens/s and 10 new streams a second the station already took 0.38 cores, or about 35 ms per stream. Before groups form, each of a new stream's store
  requests costs two HTTPS calls and a thread's sync.

## The simulation

`control_simulation` at full size was stopped after 40 s of virtual time, with 3,709 streams, 5,917 tokens/s, no refusal and 1.16 transactions per token. The one scheduler took 6 to 17 cores.
The loss of a host was run only on `lumara` with 8 hosts: no station but the scheduler's exceeded 0.09 cores, and that took 0.64. Transactions rose from 1.15 to 1.5 per token.
In a smaller run, the extra ones were mostly reads of pending usage.

## Several processes per station

The remaining profile was flat: the etcd client had 14% and its replies' TLS 4%, HTTP 13%, a token before its save 13% and after it 8%, starting streams 13%, and the status 4%.
[Workers](station-workers.md) followed from that.
