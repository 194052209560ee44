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
