# Route searches and repairs

## Problem

A relay whose next link was down entered the interpreter, ended its loan, and searched the whole shell. The main job has 9 such reroutes per token, and
10,000 satellites have 22 (simulated). Each process also computed all link delays for itself every 4 s, which cost more than the search.

## Searches at the source

Median CPU time of a node's first route in a bucket, in µs. Measured by direct calls from source, with warm caches, on a busy host.

| Destination | 1,056 satellites, before | Now | 10,000, before | Now |
| --- | --- | --- | --- | --- |
| A satellite 3 hops away | 110 | 18 | 664 | 38 |
| 19 hops away | 116 | 35 | 717 | 81 |
| The same, for a bulk packet | 159 | 44 | 882 | 82 |
| A station | 90 | 58 | 658 | 347 |

- **Shared link delays** alone give the last row, because a station's search still covers the shell: its sender compares all stations. Buckets now start at whole
  seconds, so a host computes one table per second. They keep four phases, so that not all cached routes expire at once.
- **The bound** gives the rest. The search does not continue from a satellite that is farther than the destination, and a tree grows when a farther one is asked for.
- **Bulk routes** break ties by a hash of the link and the source, instead of an array of random numbers.

I did not build the box around source and destination. The routes of least delay leave it, to cross the planes near a pole, and an imported contact plan has no box.
The bound is exact on any graph. The scheduler's whole tree shares the search, and became about 12% slower (171 to 192 µs at 10,000).

## Repairs at a relay

A relay searches the satellites near the rest of the route, in compiled code that the wait loop and the interpreter both call. If that finds nothing, or
the neighbor is silent, the interpreter searches as before. A plain detour around the failed hop was not built: it always adds two relays, whereas a route with a turn ahead
can move over by one column for free.

Simulated, 1,000 random pairs per row, with the links cut beforehand. Every reachable destination was reached. The optimum knows all failures.

| Shell, links cut | Search | Excess delay, mean / p99 (ms) | Hops | Trees that relays built |
| --- | --- | --- | --- | --- |
| 1,056, 5% | The whole shell | 2.3 / 18.6 | 19.9 | 416 |
| | Within 1 hop of the route | 2.7 / 19.4 | 20.0 | 15 |
| | **Within 2 hops** | 2.7 / 21.3 | 20.0 | 7 |
| 1,056, 15% | The whole shell | 17.5 / 130 | 25.2 | 2,981 |
| | Within 1 hop | 18.7 / 133 | 25.5 | 614 |
| | **Within 2 hops** | 18.6 / 123 | 25.4 | 137 |
| 10,000, 5% | The whole shell | 3.0 / 21.5 | 61.9 | 2,680 |
| | Within 1 hop | 3.9 / 27.9 | 62.6 | 194 |
| | **Within 2 hops** | 3.6 / 23.3 | 62.4 | 129 |

A repair costs under 1% more hops. The first version threw a repair away if its link could not take the packet at once, and built 1,000 trees in the last row.

## The main job gains little

Measured on real processes: a third of `lumara` with 133 sessions, both versions at once on 16 cores, one run of 35 s, with every token verified.

| Version | Satellites' CPU per token | Wake-ups | Relays | Reroutes | p99 lateness | p99 ITL |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 23.1 ms | 332 | 223 | 10.8 | 22 ms | 584 ms |
| After | 22.6 ms | 317 | 204 | 9.6 | 61 ms | 621 ms |

Both were host-limited, and the second had less traffic, so this shows no gain. The cause of its higher lateness is not known. I had expected a tenth. By `perf`, frames in the
interpreter had been only 2.6% of the satellites' samples, and are now under 1%. The rest of the earlier profile:

| Cost | Share |
| --- | --- |
| The kernel, mostly context switches, which `perf` inflates | 31% |
| Numba code: kernels and the wait loop | 19% |
| Message handlers: row copies 6%, handoffs 3%, worker chains 3% | 17% |
| Lending and returning the stops | 8% |
| The end of a step loan | 8% |

**Fewer frames are the way to a cheaper token.** Frames per token, with relays, in a simulation of the same shell from 30 to 55 s. That is just after the ramp, and overstates prefill.

| Message | Messages | Frames |
| --- | --- | --- |
| Prefill chunks | 48 | 195 |
| Worker chains | 8.5 | 66 |
| Rows | 13 | 69 |
| Requests for rows | 5.5 | 47 |
| Refusals of those | 2.0 | 23 |
| `RowsHeld`, `SentChunks` and `PrefillProgress` | 4.3 | 39 |
| Lone acknowledgements | | 18 |
| All others | 13 | 40 |

Chains, requests, refusals and those reports have no tensors, and are 35% of the frames. Each also ends a stop loan. I did not change them.
