# What makes the slowest tokens on bands

## Problem

Real processes gave 535 / 595 / 1,200 ms at p50 / p99 / p99.9, and the goal is a p99 of 515 to 545. Two boards need 472 ms (calculated).
Simulated at 645df5c, with four bands of `lumara` and 100 sessions, 21,000 gaps took 533 / 607 / 1,212 ms. Prefill was overloaded in that shell.

| Tokens | Share | p50 / p99, ms | Of the slowest 1% | Of the slowest 0.1% |
| --- | --- | --- | --- | --- |
| No change of group | 96.6% | 533 / 573 to 593 | 22% | None |
| A slide or another change of group | 2.8% | 542 to 570 / 720 | 27% | None |
| A pair on a detour | 0.5% | 667 to 1,195 / over 1,200 | 48% | 96% |
| A move to another lane | 0.04% | 730 / 1,504 | 3% | 5% |

An undisturbed token takes 24 ms more than its layers: 9 for the head's work, 9 between the rings, and the rest in exchanges that nothing hides.

## Pieces and the schedule search

The search often ended in a local minimum, and four pieces leave the first one too large for a long link. Calculated, 32 layers at 512 positions, in ms:

| Option | Pair, 1.95 ms link | Pair, 2.9 ms | Three, 2.9 ms | Kept |
| --- | --- | --- | --- | --- |
| 4 and 3 pieces | 485 | 543 | 467 | Before |
| Up to 4 pieces, by simulated annealing | 481 | 532 | 459 | No |
| Up to 7 pieces, by simulated annealing | 481 | 525 | 458 | No: too slow at each start |
| Up to 7, by descents from three starts (1.9 s) | 481 | 525 | 458 | No |
| **Up to 7, by one descent from the adjacent solution** (0.6 s) | 481 | 525 | 458 | Yes |
| With 32 attention units | 481 | 518 | 450 | No: the stand-in has 16 KV heads |

## Third members and the movable boundary

These are **calculated**: the real scheduler placed 400 synthetic sessions on all of `lumara` with 5% of links down, and the `GroupModel` gave each lane's
steady token time. They omit transitions, the way to the station and prefill, and each is one seed. The board price was fixed.

| Board price | Tokens with three members in both rings | Boards that decode | p50 / p99, ms |
| --- | --- | --- | --- |
| 200 | None | 626 | 522 / 548 |
| 20 | 2% | 633 | 521 / 544 |
| 8 | 22% | 698 | 512 / 543 |
| 4 | 36% | 746 | 507 / 543 |
| 1 | 54% | 811 | 485 / 542 |
| 4, and a ring of three takes the whole head from a pair | 36% | 746 | 505 / 542 |
| 4, and streams move for a third of the usual gain | 37% | 748 | 507 / 541 |

I expected third members to lower the p99. They lower the median: some pair always remains on a long link, because a link has failed or no spare is adjacent.
So the price stays. The movable boundary is not built. A layer more does not fit the first ring's memory. Moving the head is the equivalent that fits,
and gains 1 ms at 400 sessions and 8 ms (511 to 503) at 50.

## Token reports behind bulk frames

For 2 to 3% of the tokens, the way to the station took over 20 ms longer than for the previous one (simulated). A report that waits for a bulk frame of 3.9 ms
arrives right after it, and so waits again at every hop of their common route. Delaying each bulk frame by 0.1 ms in a shorter trial cut that share from 2.3% to 1.0%.
A gap of 8 KiB before each bulk frame changed the p99 from 564 to 559 ms with one seed, and from 576 to 579 with another (two bands, snapshots of 4 s).
That did not decide it, because two bands have short routes.

On all of `lumara` it is the largest cause. In a simulated `chat`, three quarters of the slowest 1.5% were single late tokens of lanes that nothing had changed.
So I recorded when each token left its satellite. Simulated with 170 sessions, 7,000 gaps each in the first four rows and 11,400 in the last two, one seed:

| Option | p99 between departures, ms | p99 of the change in the way down, ms | p99 at the station, ms | Kept |
| --- | --- | --- | --- | --- |
| No gap | 531 | 35 | 548 | No |
| A gap of 8 KiB before each bulk frame | 530 | 17 | 534 | As 1 KiB |
| And both ends of the group report the token | 527 | 15 | 533 | No: twice the relays, and their routes soon merge |
| The gap, and ten times the cost for a lane far from its station | 534 | 14 | 536 | No |
| The gap, in a longer run | 530 | 15 | 533 | |
| And copies in frames of 304 KiB instead of 480 | 525 | 13 | 527 | Yes |

A new stream's rows cross the links of the neighboring lanes on their way to its mirrors. A frame of 3.9 ms that starts after one step's last piece is still on
the link when the next step's first piece is ready, in every layer. One of 2.5 ms is not.

The gap of 8 KiB broke a test at 5 Mbit/s, where it is 13 ms and a third of a frame: a decode timed out, and its copy took 7 s. A report needs only a few hundred bytes.

## Seats that are blocked

A stream on a detour moved to the cheapest seat by the contact plan, which could have a failed link too, or lie on boards that another lane had slid onto. It then
waited for the next snapshot, in one case for 18 s at 880 ms per token. A stream that has its rows now counts such a seat as expensive, and leaves one that becomes blocked.

## The price of a spare

Real processes, `chat` for 220 s at start time 0, on 5cd4221 before its last change to the link layer, with logging in the stations. Single runs:

| `service.spare_price` | Groups of three, of about 330 | ITL p50 / p99 / p99.9 | First token p50 / p99 | On time | CPU per token |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 to 55 | 518 / 562 / 928 ms | 6.9 / 46 s | 100% | 30.7 ms |
| 0.15 | 96 to 140 | 506 / 559 / 1,020 ms | 8.0 / 67 s | 99.1% | 33.9 ms |

Third members buy 13 ms at the median and only 3 at p99, so the default stays 1. Neither keeps the first token's p99 under 20 s. These are the slowest 1% of the gaps at the station,
each under the first cause that applies:

| Cause | Price 1 | Price 0.15 |
| --- | --- | --- |
| A move to another lane | 15 | 17 |
| The group slid | 54 | 105 |
| The group differs from the previous token's | 248 | 263 |
| The way down took over 15 ms longer | 120 | 111 |
| Another token within 2 s after a snapshot | 115 | 112 |
| None of these | 126 | 62 |

Third members halve the last row, and double the slides, because they take the spares that a pair would slide to and add a link that can fail. Changes of group are half of the
slowest 1%. From 2 s after a snapshot, p99 is 550 to 555 ms at price 1 and 542 to 548 at 0.15; in the first second it is 593 at both. So 515 ms needs both a third member in
nearly every group, for which the boards do not suffice, and a slide that costs under 20 ms.

## The simulator's speed

The main job had not ended after 18 minutes on a busy host. Its profile is flat: 33% for routed frames, 19% for loans and 8% for the timer heap.

## Slides that outlast their cause

With the main job on real processes, p99.9 was over 1 s, and most of those gaps had no event at the station. I traced each pass in the simulator: all of `lumara`,
with lanes in three bands only, prompts of 3 tokens and no pauses, so that one core simulates 100 s in 3 minutes. At 19 streams per band, 22 of 10,443 gaps exceeded 700 ms:
14 after a slide, 4 on a detour, 3 after a share's timeout and 1 after a move. Dropped packets were a suspect, but none reached its hop limit. The traces of this and the following loads showed these mechanisms:

| Mechanism | Cost | Change |
| --- | --- | --- |
| A pass slides onto its neighbor, and the scheduler then solves the failure otherwise. A lane whose groups stay the same gets no new route, so its slid passes keep the board, and push the planned lane onto a failed link again and again | 1.2 s per token, for up to 4 s | A failure in a group raises the `revision` of all lanes in the band, and a later revision keeps a board |
| One end of a failed link defers to the other, whose fallback has failed too | 120 ms, for both streams | That end starts the other's fallback |
| The search puts a decoding lane on a detour to spare the boards of a lane that waits for its prompt. Such a lane also removes its neighbors' fallbacks | 1.2 s per token until a move | The waiting lane yields |
| A pass on a detour starts again when its stream moves, and the stall timeout expires meanwhile | 1.9 to 3.4 s | It finishes on the detour |
| The same restart drops the report of a token that only the second member has finished | A restart, 2.9 s | The member reports first |

Simulated, one seed per row. The snapshots are shortened in the first two to get more failures, so the rows compare versions, and do not predict the main job:

| Load | Gaps | Version | p99.9 / longest, ms | Over 700 ms | Restarts |
| --- | --- | --- | --- | --- | --- |
| 20 streams per band, snapshots of 3.1 s | 10,160 | Before | 640 / 1,717 | 7 | 0 |
| | | Revisions alone | 628 / 1,096 | 1 | 0 |
| | | All five | 619 / 1,135 | 1 | 0 |
| 23 streams per band, snapshots of 5 s | 11,960 | Before | 801 / 2,754 | 15 | 1 |
| | | All five | 692 / 1,236 | 11 | 0 |
| `chat`'s prompts with the timetable, 25 sessions per band that start within 15 s | 7,660 in 80 s | Before | 1,655 / 3,365 | 169 | 3 |
| | 6,794 in 70 s | All five | 1,230 / 1,743 | 54 | 0 |

I did not measure the last four changes separately.

## Lanes at a dead end

The remaining long gaps were detours that no arrangement avoids. They are too rare for the simulator, so I ran the real scheduler alone: 305 decoding streams of `chat`'s lengths on all
of `lumara`, 1,000 s in steps of 1 s, with 5% of the links redrawn every 10 s and a board price of 15. Most detours were in a row of lanes against a pole or the ring's end, which can slide in only one direction.
The poles travel along the rings and compress such a row. Its lanes never ended, because a free slot saves two boards, so new streams kept joining them. Calculated, per 100,000 tokens, for one or two seeds:

| Option | Seconds of a stream on a detour | Moves off a detour | Other moves | Kept |
| --- | --- | --- | --- | --- |
| Before | 86 | 30 | 7 | |
| Waiting lanes yield | 85 | 31 | 6 | Yes |
| A cost of 3 per stream at a dead end | 48, 53 | 18, 19 | 5, 6 | |
| A cost of 8 | 53 | 20 | 6 | No |
| 4, and 4 instead of 1.5 for a pair without an idle neighbor | 42, 47 | 16, 18 | 6, 12 | No |
| 8 and 8 | 37, 35 | 14, 13 | 15, 26 | No: each move is a long gap too |
| 3 and 1.5, and joining a lane at a dead end costs as much as new boards | 34, 35 | 12, 13 | 8, 6 | |
| **The same with 5 and 3** | 26, 25 | 9, 9 | 6, 9 | Yes |

The predicted p99 of an undisturbed token was 537 to 539 ms in each option with a dead-end cost for which I computed it. Lanes use 695 boards instead of 678, which prefill loses.

Simulated with the load of 23 streams per band above, and the standing pipelines, this takes p99.9 / longest from 692 / 1,236 to 586 / 950 ms, and the gaps over 700 ms from 11 to 1 (12,048 gaps, one seed).

### The seat that this costs

An independent tester found that one band of the tests' shell seats 6 streams instead of 7. Its 9 planes have 6 planned links in a row (those that last over 20 s), which suffice for three lanes of two streams.
A new lane needs a planned link, and can shift each other lane by one column. Calculated by the scheduler, with and without the costs above:

| Version | Base indexes at 6 streams | The seventh stream |
| --- | --- | --- |
| Before | 0, 3, 5 | Pushes the last lane to 6, whose link is not planned. Its cost is 5,658, against at most 107 for the first six |
| With the dead-end cost | 0, 2, 4 | Waits for a seat |

So the lost lane was beyond the planned links, and depended on where the others lay. It is not restored: that needs shifts of two columns, past the mirrors that have the rows,
or a new lane on a link that no plan should use. The loss was not measured on `lumara`.

### Tried, and not built

- **A moved stream enters its lane at once**, instead of waiting up to a token's time for the free phase, **and a member repairs its group only after all link changes of an instant.** Together, on the same load:
  599 / 713 ms, and the gaps over 700 ms rose from 1 to 3. The run had too few moves to decide. By calculation, the first change limits a move's cost to half a token instead of a whole one.
- A lane of two streams on a detour takes 1.2 s per token and one of one stream 0.87, because a board stays with its pass while the share travels. Interleaving the two would not get them under 700 ms.

## Moves by choice

With the standing pipelines, `chat` gave 559 / 658 / 2,840 ms at p99 / p99.9 / longest (10ed9c9, real processes at `time_scale` 2, 82,000 gaps). Its 55 moves made 35 of the slowest 83 gaps,
and almost none left a detour. One of its two restarts was a moved pass that waited for its lane's free phase again after each of two changes of group. The other followed five changes of group in 1.7 s.
I suspected that such changes lose a pass. A simulation that gave a lane random groups several times a second, with and without link failures, lost none in 2,000 changes.

**A moved pass now takes the boards in order of arrival** (6449e5d). If the lane's other stream is in the first ring, the new one waits for that stage. Otherwise it starts, and the other waits.
Over 8 simulated moves, the longest gap of the two streams fell from 2.06 to 1.70 token times, on a model of four layers whose head lengthens a stage. On `lumara` the limit is 1.5 (calculated).
Choosing the token at which the two lanes' phases meet would remove the rest. It was not built, because the old lane does not know the new one's phase.

`python -m benchmarks.scheduler_model` runs the real scheduler on a fluid fleet, and gave the same number of moves as the processes. To estimate the gaps, I added to its forecasts the
excess delays of that real run, by kind of event, and a uniform 0 to 260 ms for each move. The estimate omits detours under 0.25 s and host delays. Three runs per row, from 90 to 360 s, at three start times (simulated):

| Cost scale, move gain, change cost | Estimated p99 / p99.9 (ms) | Moves by choice per 100,000 tokens | Seconds on a detour | Pipelines | First token p90 / p99 (s) |
| --- | --- | --- | --- | --- | --- |
| 0.026, 12, 0.2 (before) | 562.3 / 668 | 100 | 4 | 4.8 | 5.0 / 12 |
| 0.026, 6, 0.2 | 564.3 / 731 | 269 | 13 | 4.8 | 5.0 / 12 |
| 0.026, 25, 0.2 | 561.7 / 625 | 10 | 11 | 4.5 | 5.0 / 11 |
| 0.026, 25, 1 | 562.3 / 612 | 10 | 14 | 4.6 | 5.2 / 13 |
| 0.026, 12, 0.2, and a third of the board price | 559.6 / 691 | 131 | 15 | 3.9 | 5.7 / 18 |
| 0.015, 25, 0.2 | 557.0 / 705 | 80 | 30 | 4.1 | 5.8 / 14 |
| 0.015, 60, 0.6, with dead-end and fallback costs of 8 and 5 and a higher board price | 559.2 / 663 | 19 | 26 | 4.3 | 5.6 / 17 |
| 0.019, 35, 0.5, with 6 and 4 | 558.8 / 645 | 18 | 19 | 4.3 | 5.2 / 14 |
| **0.019, 35, 0.2, with 6 and 4** | 560.1 / 657 | 24 | 18 | 4.2 | 5.2 / 14 |

Differences of 1 ms are within the noise. A change cost of 0.5 kept a lone stream from its third members. A steeper cost buys p99 with boards and with detours. Moves are not useless: without any by choice, the forecast's p99 after 600 s is 557 ms instead of 549, because lanes ride onto longer links.
No row comes near 540 ms. In the real run, p99 without the 1.5 s after each snapshot was still 556 ms: the lanes' own times reach 548 ms at p99, and the way down adds the rest.

With 420 sessions the model keeps that order: 561.8 / 681 ms for the chosen row, and 564.9 / 709 for the first. On real processes, one run each:

| Run | ITL p99 / p99.9 / longest (ms) | p99 of each minute from 100 s |
| --- | --- | --- |
| 10ed9c9, before both changes: seed 0, 240 s, `time_scale` 2 | 559 / 658 / 2,840 | 558, 560 |
| After both, and with replicas: the same for 200 s | 554 / 584 / 3,002 | At most 555 |
| b859eb9 with eec5676's constants and replicas: seed 21, 280 s, `time_scale` 1, 609 tokens/s instead of 590 | 567 / 768 / 1,401 | 560, 565, 577 |

The last run is worse than the model's estimate, and worsens with time. It has no counterpart with the earlier constants, so their gain on processes is not established.

Three alternating runs at 57650ab gave a p99 of 566, 563 and 566 ms, against 564, 561 and 563 for 6d5362c, and a p99.9 of 668, 670 and 737 against 1,022, 854 and 908.
So p99 is 2 ms worse in every pair. Sessions wait less for first tokens, and 6% more streams decode, which probably explains it. The aims of 560 and 700 ms are missed, and the model's estimate was 5 ms too low.
First tokens took 4.1 to 4.2 s at p50, against 3.8 at 0f43158 with other seeds. The steeper cost takes half a pipeline in the model, so it may have cost that; no run separates the two.

## The constants on processes

Three alternating runs of 270 s on 32 quiet cores at 2c71000, with the seeds 51 to 53 and three start times:

| Cost scale, move gain, dead end, no fallback | ITL p50 | p99 | p99.9 (ms) | Longest (s) | First token p50 | p99 (s) |
| --- | --- | --- | --- | --- | --- | --- |
| 0.019, 35, 6, 4 | 517, 520, 520 | 561, 569, 564 | 622, 712, 691 | 3.2, 2.8, 1.3 | 3.91, 4.22, 3.99 | 13.2, 18.8, 17.0 |
| 0.026, 25, 5, 3 | 521, 522, 523 | 565, 567, 565 | 618, 677, 663 | 3.3, 2.0, 1.6 | 3.70, 4.06, 3.93 | 13.3, 15.1, 16.4 |

The steeper cost bought 1 ms of p99, which is noise, for 0.15 s of first token. It stays for now, because the faster steps and the rule for seats below changed both sides:
in the fluid model on 318e35e, the scales 0.013, 0.019 and 0.026 give a p99 of 543, 545 and 549 ms and a mean first token of 3.66, 3.34 and 3.37 s (100 to 400 s, two seeds each).

## What the tail consists of

In one run of 2c71000 on processes (`time_scale` 2, 72,000 gaps), I split each gap into its *level*, the median of seven gaps, and an excess. The p99 was 557 ms, and that of the level 548.

| Without the excess of (calculated) | p99 | p99.9 (ms) |
| --- | --- | --- |
| Nothing | 557 | 617 |
| The 1.3 s after each snapshot | 553 | 573 |
| Later changes of group | 556 | 605 |
| All other tokens: bulk frames and the host | 552 | 589 |

So I was wrong to expect much from cheaper slides and changes of group. The level decides p99, and detours decide p99.9: five of them made 33 of the slowest 72 gaps.
In the simulator, a slide costs 18 ms at the median and 43 at p90. At a snapshot, the way down grows by 10 ms at p90 and 26 at p99, and otherwise by 1 and 4.

## Failed links between the rings

The forecast's p99 was 531 ms and the simulated one 541. The difference was the 8% of the tokens in lanes with a failed link between their rings. The state took three hops instead of one,
in both directions, and five if the route's outer side had failed too. Simulated with pairs and 60 streams in three bands, one seed, as the excess over lanes without such a link:

| Option | p50 / p90 (ms) | Kept |
| --- | --- | --- |
| Before | 7.4 / 10.6 | |
| The other sender also sends to that receiver | 4.9 / 4.1 | No: its route does not know the failure, and takes it in one direction |
| **The other receiver forwards** (1222550) | 2.7 / 3.3 | Yes |

Both learn of the failure from a `LinkNotice`. Groups in different columns do not gain, and the scheduler still does not price these links.

## Detours

I cut all links of a lane's window in one ring, every 4 s and for 8 s, among 40 streams with 300 to 500 rows. Simulated, one seed, 13 cuts:

| Version | Gap of two streams | Mean time on the detour | Gaps over 700 ms per detour | Longest gap |
| --- | --- | --- | --- | --- |
| Before | 1,250 ms | About 6.5 s | 10.5 | 2.0 s |
| With a910209 and d464a78 | 890 ms | About 3.6 s | 8 | 0.97 s |

- **The passes alternate** (a910209). This alone changes the gap. I had rejected it because it does not reach 700 ms, but a detour of five or seven hops made gaps of 2 to 3 s, and the queued pass outlasted the stall timeout.
  It also makes 40% more late tokens per second of detour. Such long detours still give gaps of 1.2 to 1.9 s.
- **The new holders form a chain** (d464a78). They had copied one after another, starting with a mirror, so the members had the rows after three copies. The near seat in that commit was not measured alone.
- **The chain exposed a restart.** Rows between a holder's copy and its first mirror were fetched only after its reply. It counted as ready, lacked five rows, and declined the pass.
- **Members could rank two passes differently,** if a moved pass and a head were sent within 2 ms. The upper member now follows the lower one's share, instead of a timeout.

A copy gets a third of a link's rate, and both streams often share one route. A cost for seats in other columns, whose rows cross the pairs' links, changed nothing: 3.5 late tokens per stream with and without it (25 and 35 cuts, three open bands).
In the fluid model, most detours need a whole row of lanes to shift by two columns. Dead-end and fallback costs of 15 and 10 did not make them rarer.

## The head of a trailing pass

Five of about 45 entries added 45 ms to a token of the lane's other stream (simulated, short prompts). Its stage preempted the newcomer's head in the last ring, and the first ring waited for that candidate until its timeout.
That head now has the highest priority (b568d5d), and the same seed has no such gap.

## Seats, and why later minutes are worse

Contexts grow for the first 800 s, and 100 rows add 3.6 ms. Moves by choice also grew fivefold, because a free slot always saved two boards: a badly placed lane got new streams for ever, and only moves ended it.
A joining stream now pays a share of what a new lane there would cost (318e35e), which replaces the rule for dead ends. The fluid model with a fixed noise, as the means of two seeds, for 100 to 400 s and 400 to 800 s:

| Step times | Share | Estimated p99 (ms) | Moves by choice per 100,000 tokens | Mean first token (s) |
| --- | --- | --- | --- | --- |
| Of 2c71000 | 0, with the rule for dead ends | 552.3, 557.8 | 27, 84 | 3.64, 3.88 |
| | The share by which the stream outlasts the lane's | 551.4, 557.7 | 19, 72 | 3.54, 3.80 |
| | 0.5 | 550.2, 558.9 | 5, 17 | 3.49, 3.81 |
| | 0.75 | 550.2, 556.7 | 4, 9 | 3.50, 3.54 |
| Of 768b925 | 0 | 545.1, 552.6 | 10, 43 | 3.37, 3.53 |
| | 0.5 | 544.8, 554.5 | 5, 12 | 3.31, 3.64 |
| | **0.75** | 545.1, 554.4 | 5, 7 | 3.34, 3.65 |

With the faster steps it is a trade: a sixth of the late moves for 2 ms of the late p99. Moves and detours together decide whether p99.9 is a normal gap or a long one, so I took it.

## Tried, and not kept

- **Changes of group only between stages.** Simulated, 220 changes: the excess was 2 / 23 ms at p50 / p90, against 4 / 22, and p99 did not change.
- **A change cost of 1.5** removed a fifth of the changes, and did not lower the estimated p99. **A move gain in inverse proportion to the remaining tokens** gave more moves.
- **Moves at a chosen phase** were not built, because few moves remain.

## On processes, with the faster steps

One run each with seed 41 at `time_scale` 2, on 16 cores. The later one has all the changes above, the faster steps and changes of prefill. **It was host-limited:** the host stalled from 204 to 211 s of the orbit,
and over the whole run it had a p99 of 661 ms and a p99.9 of 825. So the table has 100 to 198 s of both.

| Version | p50 | p99 | p99.9 | p99 of the level | Gaps over 700 ms | Longest (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 2c71000 | 519 | 557 | 611 | 548 | 32 | 3,487 |
| 9a3c8b2 with b568d5d | 516 | 549 | 595 | 535 | 11 | 1,090 |

## What remains

- At the end of that stall, both streams of one lane lost their passes after a slide, and restarted with gaps of 3 s. A run of the earlier code had one such restart in a stall too. Pausing random satellites for 0.03 to 0.45 s around 26 snapshots caused no restart in the simulator.
  I suspected a declined pass without a fallback. The probable cause was [a late copy of a handoff](bugs/late-handoff-deadlock.md), which is fixed.
- Three of 336 second tokens took 660 to 730 ms. In each, the first token arrived within 30 ms of the members' last rows.
- A copy over a pair's link adds about 20 ms to a token. Probably a second bulk frame starts just before the next step reserves the link. Allowing one frame per step might gain 2 ms of p99, and would slow the copies.

## What the slowest 1% is after the faster steps

On a busy machine, most of it was [the host's lateness at snapshots](late-shares.md). On a quiet one it is not. Without a host, the main job had a p99 of 541 ms, and its level one of 530 (simulated at 61c5795, a ramp of 50 s, 25,000 gaps from 45 to 86 s, one seed).
Changes of group within 1.3 s of a snapshot were 54% of its slowest 1%, and undisturbed tokens of slow lanes 39%. The excess of such a change, at p50 / p90:

| Columns moved, summed over the rings | At a snapshot | With a slide | At other times (ms) |
| --- | --- | --- | --- |
| 1 | 4 / 18 | 21 / 33 | 4 / 14 |
| 2 | 12 / 32 | 31 / 50 | 5 / 27 |
| 4 | 29 / 88 | | 13 / 28 |

The search prices a change at almost nothing, so one failure shifts a row of lanes in both rings, and the next snapshot shifts it back. I added these excesses to the fluid model, from 100 to 600 s, with the seeds 3, 4 and 5:

| Option | Estimated p99 (ms) | Changes per 100,000 tokens | Mean first token (s) |
| --- | --- | --- | --- |
| As it is | 548.2, 548.2, 548.9 | 3,520 and 3,690 in the first and the last | 3.52, 3.58, 3.41 |
| Each column costs 0.3 of the lane's cost, while the group is in its window | 546.7, 546.8, 547.8 | 2,240 and 2,120 | 3.47, 3.51, 3.76 |
| That cost everywhere | 546.2, 546.8 | 2,110 in the first | 3.57, 3.63 |
| And seats for the context after 300 tokens instead of 50 | 545.8, 546.1 | 2,160 in the first | 3.62, 3.57 |
| That cost, and a board price smoothed over 40 s instead of 10 | 546.3, 546.9 | 1,890 in the first | 3.38, 3.50 |

None was adopted. The second row gains 1.3 ms in a model, and its groups no longer follow their base index off a dead end, which `test_lane_groups.py` requires.
A cost of 1 per column only postponed the changes. Two other guesses were wrong too:

- **A lower price of a spare** does not turn the faster steps into p99. At 0.35, third members double, and the estimate falls by 1 to 2 ms for a pipeline less (one seed). The slowest lanes remain pairs at the equator, with contexts of 500 to 700.
- **The search does not sum the rings** of a lane with two streams. It already uses twice the slower one.

So 540 ms is out of reach for this design: the lanes' own p99 is 536 ms in the first 400 s, and 540 up to 600 s. Not tried: one bulk frame per step, shorter gaps on detours of five hops, and the relays' slack for repeated chunks,
which could lengthen first tokens on a late host.

## All changes together, at ed3fb5d

[Three alternating runs](../docs/performance.md#the-main-job) on new seeds gave a p99 of 561, 554 and 555 ms, against 597, 563 and 562 for 6d5362c. The first pair had 0.5 and 2.2 cores of steal, so the gain is the other two's 7 to 10 ms.
The first run misses 560 ms by 0.8, all in its first minute: its minutes had 574, 556 and 558 ms. The others had 553, 554 and 554, and 551, 553 and 559. p99.9 and the longest gap met 700 ms and 2 s in each.
These runs do not separate the changes above from [the shorter pass](deferred-units.md). CPU per token was lower in each pair, so the rise in one run with [repeated chunks](prefill-latency.md) did not recur.

The same command at 57650ab, with the seeds 31 to 33, had given an ITL p50 of 520 ms, first tokens of 4.1, 4.2 and 4.1 s at p50 and 17, 20 and 21 s at p99, 610, 599 and 598 tokens/s, and 27.6, 25.7 and 27.3 ms of CPU per token.
Beside it, 6d5362c had first tokens of 8.0, 7.7 and 7.5 s and 66, 64 and 60 s, and 28.3, 25.7 and 26.2 ms.
