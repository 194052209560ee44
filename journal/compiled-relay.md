# Relays, route searches and stations' wake-ups

## Problem

After the [step loan](step-loop.md), most events were relays and their acknowledgements. Each entered the interpreter with cold caches, and ended
its satellite's loan. The main job took about 50 ms of host CPU per token, against a target of 32, and the host saturated after each snapshot.

## Relays

The link layer's per-frame state is now a record with compiled functions, which the interpreter, the simulator and the wait loop all call.
The loop relays routine frames itself. A lone acknowledgement leaves in a wake-up that happens anyway, and wakes no receiver.
No measurement of these two changes by themselves is on record.

## The route search

Measured CPU time of one tree, as the mean over 100 roots with warm caches. All four gave the same sum of delays.

| Search | 1,056 satellites | 10,000 | Kept |
| --- | --- | --- | --- |
| Dijkstra's algorithm with Numba's `heapq` | 173 µs | 2,435 µs | Only where a search stops at a target |
| Bellman-Ford with a FIFO queue | 21 µs | 183 µs | Yes |
| The same, with labels above the queue's mean deferred | 32 µs | 363 µs | No |
| A bucket queue | 49 µs | 299 µs | No |

I expected the FIFO queue to revisit many satellites in a large shell, and built the last two for that. It grows linearly.

## The remaining profile

Measured with `perf` for 20 s on 33 × 8 satellites with 70 sessions and 5 cores, in one host-limited run with much prefill. Shares are of all
samples. The rows for functions include their callees, except where Numba's frames ended the unwinding.

| Cost | Share |
| --- | --- |
| Stations, controllers, store and launcher | 22% |
| Satellites' message handlers, of which prefill is the largest | 13% |
| Satellites' Numba code: kernels and the wait loop | 11% |
| Satellites' context switches (`finish_task_switch`) | 11% |
| The end of a loan | 5% |
| Sending and storing mirrored rows | 3% |
| Relays in the interpreter | 1.7% |
| Route trees | 0.8% |
| Status publishing | 0.8% |

No single cost of a satellite is large any more, so the target needs fewer frames per token. The ground nodes had two avoidable costs:

- A station woke when a datagram was written, and again at its arrival time. It now waits on its inbox's timer, as a satellite does.
- A station without tokens asked all 66 satellites of a band whether they were ready, at up to 16 per second. It now asks the 4 that completed its
  previous evidence, every 3 s.

Measured on real processes: 33 × 12 satellites and 40 sessions for 50 s, on 5 cores of a busy host, in three alternating runs with every token verified.
The first row also lacks a few unrelated changes of that day. Neither gain is clearly larger than the noise.

| Version | Stations' CPU per token (ms) | Satellites' (ms) | p99 lateness (ms) |
| --- | --- | --- | --- |
| Before | 8.9, 8.7, 10.0 | 53.2, 53.8, 62.2 | 3.0, 2.8, 4.9 |
| Stations wait on the timer | 9.5, 8.8, 8.9 | 78.4, 61.2, 62.0 | 14.5, 11.7, 7.2 |
| And ask one pair per ring | 8.7, 8.7, 8.0 | 54.0, 53.3, 52.1 | 3.4, 4.9, 2.9 |

The second row was host-limited in all three runs, and the cause is not known. I first ran the three versions at once on the same 5 cores, with
16 sessions each. All nine of those runs were 300 to 500 ms late, and most served no token. Why that overload persisted was not investigated.
