# Bands, pieces and third members

## Problem

On fixed lanes, a token took 640 ms at p50 and 760 at p99. Two boards need 472 ms for its arithmetic. The exchanges added about 105 ms, the hops between
eight stages 40, and queueing 20. The tail came from a stage being tied to one pair: a failed link cost every token of a snapshot 46 ms.

## Options

These are **estimates** from a separate model of the main job, made before this work. It has no host lateness, crashes or KV limit. From the
fourth row on, each row adds to the one above.

| Design | p50 / p99 ITL, ms | Built |
| --- | --- | --- |
| Fixed lanes | 640 / 748 | Before |
| Lanes of 2 × 2 rings that turn their pairs | 630 / 711 | No |
| Fixed lanes of three such rings | 602 / 669 | No |
| Bands of two rings, with sliding pairs | 584 / 617 | Yes |
| The head split between both rings | 577 / 608 | Yes |
| Exchanges in pieces | 531 / 562 | Yes |
| A third member | 509 / 539 | Yes |
| A movable boundary between the rings | 507 / 527 | No |
| Third members for every pass over 485 ms | 479 / 520 | No |

In that model, bands of three rings gave 544 / 588 and bands without sliding a p99 of 998 ms. Four members on one pass gained nothing under load,
eager moves between bands raised p99.9 by 220 ms, and speculation cannot help, because p99 is then the miss.

## Decisions that differ from that model

| Subject | The model | Built | Why |
| --- | --- | --- | --- |
| Router | Its logits are redefined as a sum over units | A preview predicts the experts, and the router decides | The reference keeps its router. A wrong preview costs time, and never a bit |
| Missing quarter | Rotates through all four | The first or the last, by parity | Each member's slices are one range, and a pair's split is one index. Neighbors always complement each other |
| Head | Each ring holds its part | Both rings hold all of it | The first ring can replace a candidate that is overdue, and needs no embedding row from the other |
| Mirrors | Two on each side | One | Each costs the host a message per stage. The model's p99 with one is 610 ms. Two were not measured |
| Lost frames | Repeat, or negative acknowledgements | Each frame is sent twice in its burst | No timer in the compiled step |
| Scheduler | One per band | One, on the last station | Seats and prefill workers are chosen across bands |
| Third member | Borrowed by a late pass at each layer | Planned by the scheduler, at a price | A member must have the rows, and prefill needs the same boards |

## Measurements

A layer takes a pair 14.8 to 17.8 ms, and three members 12.9 to 15.1, for link delays from 2.1 to 2.95 ms and contexts from 200 to 1,600 (calculated).
Simulated with 20 sessions, where most lanes get third members, tokens take 455 ms at p50 and 491 at p99.

Under the main job on real processes, the stations' view of the tokens between 100 and 160 s of one run:

| Tokens | Share | p50 / p99, ms | Share of the slowest 1.5% |
| --- | --- | --- | --- |
| All | | 537 / 628 | |
| Within 0.65 s after a new snapshot | 6% | 555 / 762 | 42% |
| In the next 0.5 s | 5% | 540 / 847 | 22% |
| After another change of group | 2% | 540 / 1,230 | 8% |
| Undisturbed, on pairs, by the link's delay | 84% | 511 to 553 / 578 to 603 | 27% |
| Undisturbed, with third members in both rings | 1% | 490 / 550 | None |

So the median is the model's, 537 against 531 ms, and the tail is not. Two thirds of it is in the second after a snapshot. The host is then
saturated, with up to 500 runnable processes, and 60% of the tokens are in lanes that have no spare to slide to in some ring.

Alternated with 8b50e60 on an idle host, commit f9d0251 had a median p99 of 713 ms against 768. It was host-limited in every run, with 26.5 cores
in use. One run of 160 s that was not host-limited gave 620 ms. In full runs the host's load rises with the contexts, from 23 to 27 cores, and the p99 of
20-second windows from 600 to over 800 ms. So the host's CPU is the first thing to improve, and the snapshot's second the next.

Two full runs gave 677 and 784 ms, the second with 0.8 cores of steal, and 5 and 2 connections ended with `generation_stalled`.
I kept bands as the default because the p99 is the project's number. Their first tokens, their p99.9 and their on-time share are worse than those of fixed lanes.

## Third members do not pay at 400 sessions

I expected them to take the last 25 ms. At the first price, about 35 lanes of 170 had them. They cut their own tokens from 540 to 490 ms, but the p99 is set by the
snapshots, where a third member does not help, and prefill lacked their boards: its backlog reached the admission limit. At four times the price, hardly any
lane has one at full load, and no request is refused ([prefill-pipelines.md](prefill-pipelines.md)). Their price falls with the backlog, so a lighter load gets them.

## Failures on the way

- **The first full run had a p99 of 1,108 ms**, worse than fixed lanes, and the next two 1,254 and 1,283. The host was the limit ([step-loop.md](step-loop.md)). The
  simulator could not have shown it, and needs 5 to 11 s for each second of the main job, so all tuning was on real processes.
- **The scheduler silenced its own station.** It runs 20 ms of emulated time after a change, and normally needs 30% of a core. When a profiler saturated the host, its searches took longer
  than that, so the station fell ever further behind. Its clients got no error for 10 s, which breaks a promise. Batches now lengthen with the station's lateness.
- Faults that the seeds found are in [band-faults.md](band-faults.md).
