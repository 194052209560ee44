# Shortening an undisturbed token on long links

## Problem

The scheduler levels the lanes' token times, so the main job's p99 is the time of its slowest undisturbed lanes plus the way down. In `benchmarks.scheduler_model`, the slowest 2% of the lanes
had two streams (99%), contexts of about 330, and links of 2.79 to 2.9 ms: pairs at the equator. Long contexts were not the tail.

The budget of one token of a lone stream on pairs, in ms. The totals are simulated on a shell whose ring links all have one delay, and the parts are calculated:

| Part | 1.95 ms link, before / after | 2.9 ms link, before / after |
| --- | --- | --- |
| The layers' arithmetic, 500 positions | 461.8 | 461.8 |
| A quarter of the head | 9.0 | 9.0 |
| Two hops between the rings | 9.2 | 9.2 |
| The head's exchange | 2.0 / 1.1 | 2.9 / 1.8 |
| Waits, repeated units and pieces in the layers | 20.5 / 15.7 | 64.0 / 51.1 |
| **Total** | 502.5 / 496.8 | 546.9 / 532.9 |
| Total at 1,500 positions | 538.5 / 532.8 | 582.9 / 570.8 |

At 2.9 ms, a layer lost 2 ms: about 0.8 idle after attention, 0.6 in repeated expert slices, 0.45 idle after the experts, and 0.15 in pieces and routers.
No mirror frame showed in the budget. A second stream added 2 to 3 ms, because each ring then holds its boards during two head exchanges per cycle.
So a lane of two streams is bounded by its rings' occupancy, and a faster hand-over alone gains it nothing.

## The bound

Every column of a step's output needs all its units. From the end of its own input projections until the other member's first piece arrives, a member can do only two things:
its output projection, which takes 2.3 ms in attention and 1.55 in the experts, and work that both members repeat. A repetition fills the wait at half its cost.
One attention unit takes 1.2 ms, and only two keep the members even, while the wait to fill is 0.7 ms. So attention had no repetition at all.

## Options in the layers

Calculated, 32 layers of a pair at 512 positions, in ms. The arithmetic takes 462. The first four rows are from an exhaustive search that charges a frame 18 µs less:

| Option | 1.95 ms | 2.3 ms | 2.6 ms | 2.9 ms | Kept |
| --- | --- | --- | --- | --- | --- |
| Before | 480.1 | 490.1 | 505.0 | 524.2 | |
| Unequal shares in both steps, or shares that alternate between layers | 480.1 | 490.1 | 505.0 | 524.2 | No |
| 32 expert units, each a slice of one chosen expert | 476.5 | 490.1 | 505.0 | 521.4 | Yes |
| And 64 attention units, which the model lacks | 476.5 | 490.1 | 499.3 | 512.6 | No |

The `GroupModel`'s own figures. Each row adds to the one above:

| Option | 1.95 ms | 2.22 ms | 2.49 ms | 2.77 ms | 2.9 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 481.1 | 488.1 | 499.2 | 516.6 | 525.3 |
| 32 expert units, and deferred ones with a quarter of the columns leading | 476.1 | 486.2 | 499.2 | 514.3 | 522.3 |
| Piece sizes that grow as a power of their number | 474.8 | 484.6 | 499.2 | 512.8 | 521.4 |
| Deferred units in attention too | 474.8 | 484.6 | 499.2 | 511.0 | 519.3 |
| Half of the columns leading, with fewer candidates for the pieces (10e7f4a) | 476.4 | 485.5 | 499.2 | 507.8 | 514.1 |
| **Trailing pieces that grow by a tenth** (974f070) | 476.4 | 485.5 | 499.2 | 507.6 | 513.0 |

- **Unequal shares never won.** The member with more units finishes its input later and also has more output to fill its wait, while the two must be opposite.
- **A deferred unit** belongs to one member, which computes it after its leading pieces. The other repeats only the leading columns, and in attention only the queries and the core.
  That fills 0.8 ms at a cost of 0.5.
- **Its keys and values need no earlier frame.** I first designed one. They arrive with the KV rows, and the borrowed core takes about as long as the first piece needs after them.
- **I expected 5 ms from the experts alone,** and got 3. More repeated experts leave fewer shared ones to absorb attention's pieces, so the path through attention's last piece becomes the limit.
  For the same reason a quarter of leading columns is too few.
- **Not kept:** five eighths of leading columns in attention gain 1.3 ms at 2.9 ms and lose 0.5 at 2.77. Eleven pieces gain about 1 ms. Retrying near misses of the descent with other pieces changed nothing for pairs.

The host's tiles yield a borrowed unit's keys and values anyway. Using them would save a second pass over the rows, but the board is not charged for them. So the borrowed core runs at the join, with the received bytes.

## Outside the layers

A stage's last exchange and the head's have no next step to hide them. Each now has its own cut with more repeated units, and the head has 32 shards (e342907).
Each ring also has its own delay index (974f070). That gains about 1 ms per token (calculated), because a repetition does not shrink with the delay as a wait does.

Simulated, a lane of two streams at 300 positions, in ms. The simulation is deterministic, so each figure is one run's median:

| Version | 1.95 ms | 2.5 ms | 2.77 ms | 2.9 ms |
| --- | --- | --- | --- | --- |
| Before | 497.3 | 516.9 | 534.0 | 542.6 |
| The layers (10e7f4a) | 494.0 | 516.9 | 528.0 | 532.6 |
| And the last exchanges (e342907) | 490.7 | 513.7 | 523.6 | 528.3 |
| And the growing trailing pieces | Not run | Not run | Not run | 527.4 |

Groups of three went from 477.4 to 475.1 ms at 2.9 ms. These were not built, and their gains are calculated:

| Option | Gain | Why not |
| --- | --- | --- |
| Pieces straight to both members of the next ring | 2.7 ms for a lone stream | None for the rings' occupancy, and it needs bursts between rings |
| Three members repeat shards of the head | About 2 ms | They are not the tail, and the head is the host's largest unit |
| More of the head on the ring with the shorter link | 1 to 3 ms | Only for two streams with equal contexts. The rings would have to agree during a slide |

## Host CPU

The second pass over the rows cost 0.6 ms per token on long links. It waited for memory, and so did the first. Attention now prefetches its rows one page ahead (ce2743a):
300 cold rows take 7 µs instead of 13 to 16, and cached ones 3.3 instead of 3.0. Measured on a busy host, the pass function for one token of a pair, with the caches partly evicted between calls, three alternating runs:

| Link and context | Before, ms | After, ms |
| --- | --- | --- |
| 1.95 ms, 600 | 2.80, 2.23, 2.56 | 2.00, 1.60, 1.73 |
| 2.36 ms, 400 | 2.07, 1.71, 2.30 | 1.69, 1.39, 1.37 |
| 2.9 ms, 300 | 2.08, 1.51, 1.55 | 1.94, 1.59, 1.46 |

## On real processes

`strip` with two rings across the planes, pairs only, no link failures, 36 sessions of `chat` for 90 s, on four shared cores. 027ded1 and 974f070 ran alternately, and differ by other changes too.
Every token was right. All runs but the first new one were host-limited, the old ones more so, and their p99 says little:

| Seed | ITL p50 / p90 / p99 before, ms | After, ms | Lateness p99 before / after, ms |
| --- | --- | --- | --- |
| 71 | 509 / 536 / 548 | 504 / 523 / 538 | 11 / 5 |
| 72 | 518 / 542 / 593 | 509 / 526 / 542 | 24 / 7 |
| 73 | 514 / 536 / 582 | 510 / 524 / 560 | 26 / 17 |

The main job was not run for this change alone. In `benchmarks.scheduler_model` (one seed, 100 to 300 s), the lanes' forecast p99 fell from 535 and 539 ms to 529 and 534, which omits 3 ms of the last exchanges.
The scheduler spends the rest on prefill: lanes with a third member fell from 23% to 6%, and the pipelines rose from 4.4 to 5.0. A lower `service.spare_price` would trade that back.

## Bugs that the new times exposed

- Two streams that were seated together each fitted a third member's memory, but not both (c2f145d).
- Two passes that left a ring at one instant had equal priorities. A trailing pass could then go first, which cost the other stream half a token (768b925).
- A link that failed during the last ring's head cost 50 ms in the tests' shell, before these changes too: the first ring waited for its timeout, and then computed that half.
  Each member of the pair now computes the half at once and sends it, which costs 18 to 27 ms (simulated).
