# Choosing and predicting the layout

Bands are faster on `lumara`, but not on every shell, and `plan` could only predict fixed lanes.

## The forecast

`BandForecaster` applies `GroupModel` to drawn link failures, and adds only the slides and the detours between rings.
All figures are **calculated**, for one stream on pairs, a context of 300 and 5% of links down. Each row changes one key.

| `lumara` | p50 / p99, ms |
| --- | --- |
| Bands, with the defaults | 535 / 566 |
| Fixed lanes | 612 / 720 |
| `ring_count` 3, and 4 | 544 / 575, and 558 / 585 |
| `mirror_count` 0, and 2 | 535 / 822, and 535 / 566 |
| `piece_count` 1, and 2 | 571 / 600, and 563 / 582 |
| 5% of satellites dead: bands, and repaired lanes | 535 / 566, and 663 / 792 |

Choosing the layout by this p99 would be wrong. It gives 566 ms for bands on `strip`, against 721 for lanes, because one
stream always finds its neighbors idle. At the design load a ring there has 0.6 idle satellites, and `lumara` has 5.6. So the
choice tests for spares directly. The group model charged two hops between rings for any ring count, and now charges their span.

## Three and four rings

The scheduler enumerates every combination of a lane's groups, so four rings looked too slow. One call of `choose_groups`
for a band of 10 lanes, **measured** once on a busy host, in ms of CPU:

| Rings | 1 mirror | 2 mirrors | 3 mirrors |
| --- | --- | --- | --- |
| 2 | 0.05 | 0.25 | 0.9 |
| 3 | 0.8 | 3.1 | 4.1 |
| 4 | 4.0 | 9.9 | 34 |

The limit stays at 4. **Simulated** once each on 12 of Lumara's planes, with 110 sessions and 50 s, every token was right. Three
rings gave 520 / 669 ms at p50 / p99, and four gave 540 / 820, with three passes that restarted after a timeout.

## Dead satellites

The controller takes more than a plane's worth of silent satellites for an outage, and then waits 300 s instead of 45. With 5%
dead that would be permanent, so they count as failed but not as silent. Removing their links from the contact plan was
considered and not built: it would also shorten routes, but the planner of lanes rejects tiles that no scheduled link connects.

## The size of a band's plan

It first listed a ring's 33 members for each of 256 experts, in every satellite's memory and manifest. The stage already says
that, so the lists are empty. `GET /plans` is 8 KB for four bands of 10 planes (**measured**).

## Direction and ring count

The planner first took the fewest rings that fit, always across the planes. It now predicts the p99 of each direction with 2 to 4 rings.
**Simulated** once each at e22d0e1 on 12 of Lumara's planes, with 120 `chat` sessions for 64 s and seed 3. Every token was right.
The runs are short, so contexts are small and the p99 rests on about 45 gaps.

| Layout | Predicted for `lumara`, p50 / p99 ms | Simulated p50 / p99 / p99.9 | Tokens/s | First token p50, s |
| --- | --- | --- | --- | --- |
| Two rings with slices | 535 / 566 | 521 / 560 / 699 | 151 | 11.0 |
| Three rings with whole experts | 544 / 575 | 553 / 607 / 1,130 | 143 | 14.5 |
| Two rings along the planes | 608 / 643 | 612 / 660 / 687 | 132 | 15.2 |
| Fixed lanes | 612 / 720 | 623 / 727 / 794 | 146 | 8.4 |

The prediction ranks them correctly. Rings along the planes are not closed: no group spans the last and the first slot, which would add one link to 31.

**The lowest p99 was the wrong default on `strip`.** Rings along its planes have 11.5 spares each, so they passed every condition. With 49 sessions for 200 s
(simulated) they gave 617 / 677 ms against 637 / 765 for the lanes of 8b50e60, but 47 tokens/s against 58, 43 refusals against none, and 28% on time against 100%.
Prefill fell behind. Such rings are now the default only where their links are shorter than those across the planes.

## Frequency placement in bands

I expected a satellite's spare memory, 36 MB in the first ring and 167 in the second, to be worth giving to the missing quarters of frequent experts.
Its gain cannot exceed that of holding every expert whole, so I simulated that bound first, on the 12 planes above.

| Two rings | p50 / p99, ms | Tokens/s | First token p50 / p99, s |
| --- | --- | --- | --- |
| Three quarters of each expert | 521 / 560 | 151 | 11.0 / 23.6 |
| Every expert whole, with 4,000 MB | 522 / 561 | 149 | 11.1 / 24.0 |
| Three quarters, and the hot model | 521 / 560 | 151 | 11.0 / 23.6 |

A pair divides each chosen expert evenly, whichever it is, and the worker that adds a prompt's missing quarter is the next layer's worker anyway. So it was not
built for bands: a change of topic would move weights for no gain. Fixed lanes that split their experts do follow the frequencies ([expert-placement.md](expert-placement.md)).
On `strip` with 150 MB, 27 sessions and 120 s, simulated once:

| Model | Random, p50 / p99 ms | By frequency |
| --- | --- | --- |
| Default | 943 / 1,142 | 929 / 1,125 |
| Hot | 933 / 1,131 | 921 / 1,136 |

## The other scenarios against 8b50e60

Simulated once each with the same seed, p50 / p99 in ms. All use fixed lanes.

| Scenario | 8b50e60 | e22d0e1 |
| --- | --- | --- |
| `small`, 18 sessions, 100 s | 191 / 266 | 191 / 266 |
| `strip` with the boards of `lumara-fast`, 49 sessions, 100 s | 162 / 181 | 162 / 181 |
| `strip` with the memory of `lumara-small-memory`, 27 sessions, 120 s | 931 / 1,109 | 929 / 1,125 |
| `lumara-fast`, 400 sessions, 60 s | | 159 / 183 |
| `lumara-small-memory`, 400 sessions, 70 s | | 966 / 1,166 |

The last misses its goal of 1,050. Bands cannot hold it, since attention and three quarters of one layer's experts take 168 MB. Half of each expert on each member
would save about 50 ms (calculated), and was not built.

## A plane lost for good

One run each, with short prompts and replies. No token was wrong.

| Shell | Run | Result |
| --- | --- | --- |
| `lumara`, plane 16 | Simulated, 24 sessions | Service continues. Two connections ended with `generation_stalled`, and the longest gap was 18 s |
| `strip` with `service.layout=bands`, plane 1 | Measured, 5 sessions | The other band serves. Four connections ended, and all five streams had resumed after 28 s |
| `strip` with fixed lanes, plane 1 | Measured, 3 sessions | **No token in the 405 s after the loss** |

Repairs first kept the members in plane 0, which the lost plane cuts off, and chose substitutes in the lost plane whose timeouts had not yet expired. Both are fixed,
and the lanes are now planned into planes 2 and 3. But each lane then lacks 5 to 7 GB after the 120 s that a migration may take. Half of the model must come from the
stations, and probably their chunks are lost on routes through the dead plane, which no node remembers between packets.

The cause was simpler: every lane had its first half in planes 0 and 1, so the surviving planes lacked it. Every second lane now starts at the opposite point of its cycle.
**Simulated**, `strip` serves again 60 to 70 s after the loss of plane 1, after 26 GB of copies with no timeout. Bands as its default would serve throughout, but are slower at capacity:

| Healthy `strip`, simulated once each | ITL p50 / p99, ms | First token p50 / p99, s | Tokens/s | On time | Refusals |
| --- | --- | --- | --- | --- | --- |
| 49 sessions, 200 s: lanes | 636 / 742 | 7.1 / 27 | 58.1 | 100% | 0 |
| Alternating lanes | 637 / 730 | 7.6 / 25 | 58.6 | 100% | 0 |
| Bands | 606 / 645 | 5.3 / 33 | 61.6 | 100% | 0 |
| 52 sessions, 260 s, seed 1: lanes | 630 / 762 | 8.3 / 42 | 62.2 | 96% | 0 |
| Bands | 607 / 659 | 12.0 / 76 | 62.1 | 81% | 11 |

## The model against the simulator

`tests/bands/test_token_time.py` checks contexts from 100 to 2,000 within 5%, on a model of 4 layers. At 4,000, reached by decoding, the model is 0.4% above the simulator
for pairs and 3.0% for three members. A prompt of 3,920 tokens on four planes ended with `generation_stalled` instead, at 15e7c17.

## Why each condition

| Condition for bands | Reason |
| --- | --- |
| At least 2 KV heads | A group divides attention by KV head |
| Arithmetic limits a board | Only fixed lanes batch their passes |
| 2 idle satellites per ring | A pair needs room to slide |
| A pair takes under 75% of one board's time | Otherwise its link wastes the second board |
| KV rows take under 10% of a token's time | Bands copy and mirror every row, which would stall tokens |
| Every layer is in two planes | A plane can fail as a whole |
| 90% as many satellites as any other shape | One stream's p99 does not show a lack of capacity, as with 3 rings along 4 planes |

Rings across the planes have short links where the planes are close. Along the planes, every satellite can decode all the time.
The forecast lets a pair slide to mirrors that it takes for idle, so it is optimistic for short rings under load. It omits draws that cut a satellite off, and reports their share.
