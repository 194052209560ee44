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
