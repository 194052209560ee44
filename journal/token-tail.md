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
That does not decide it, and the gap is not in the product. It needs runs at full size.

## The simulator's speed

The main job had not ended after 18 minutes on a busy host. Its profile is flat: 33% for routed frames, 19% for loans and 8% for the timer heap.
