# Turns and the tail of `lumara-fast`

Figures are **simulated** on `strip` with the board and `service` keys of `lumara-fast`, and `chat` with a ramp of
50 s and a warm-up of 55 s. 48, 145, 170 and 194 sessions there correspond to 400, 1,200, 1,400 and 1,600 on the
whole shell. To save time, the kernels were replaced by uniformly random routing; every cost was charged as usual.
Each row is one run of about 110 to 240 requests, so a first-token p99 rests on two or three of them. `strip` has
fewer detours than the shell, and routes to the stations that change less.

## Problem

On the whole shell, p50 / p99 ITL was 164 / 243 ms (measured), and nearly the same without link failures. Means over
bands of the gaps at 48 sessions, in ms:

| Percentiles | Gap | Board | Queue | Handoffs | Change of the route to the station | Store |
| --- | --- | --- | --- | --- | --- | --- |
| 45 to 55 | 164 | 142 | 0 | 22 | 0 | 0 |
| 98 to 99.5 | 206 | 144 | 31 | 30 | 1 | 0 |
| 99.5 to 100 | 228 | 147 | 11 | 65 | 6 | 0 |

With 2.5 streams on 8 boards, the queueing delay was either 0 or a whole stage. I had suspected prefill frames and
the starvation rule. The cause was the turn, which was the parity of a pass counter in the head stage, so a stream
changed boards whenever the order of passes changed. Each member also sees its own handoffs first, so two close
passes can get the same turn.

## Decision

In an `alternate` plan a stream keeps its turn. The lane is then two cycles of four boards, in which passes keep their
order and distance. The head stage balances the two. It also measures each turn's time between stages, from the
time in stages that the header accumulates, and counts every 8 ms of detour as one more stream. That is only done
where the other turn has at most two streams, because a fourth takes the idle time of prompts.

`sharded` plans keep the counter: their passes arrive faster than one member can serve them.

## Each change by itself

| Change | Sessions, duration, seed | p99 ITL (ms) | On time | First token p50 (s) |
| --- | --- | --- | --- | --- |
| Keep the turn | 48, 200 s, 0 | 207 to 187 | 100% | 0.81 |
| Avoid detours | 48, 360 s, 1 | 201 to 195 | 100% | 0.72 to 0.71 |
| Smaller chunks for short prompts | 145, 130 s, 0 | 211 to 206 | 88% to 96% | 1.17 to 1.04 |
| Contention of 1 ms per stream instead of 3.6 ms | 145, 130 s, 0 | 211 to 198 | 98% to 93% | 1.00 to 1.05 |
| Decode share of 0.92 instead of 0.75 | 194, 130 s, 0 | 210 | 27% to 56% | 2.50 to 1.54 |

- The second run of "avoid detours" also had the queue of [batching.md](batching.md), which is nearly inactive at
  that load. The second run of the last row also avoided detours.
- The old contention term made a polar lane look better than one with six streams. I chose 1.8 ms, between the two
  values above, because the term also spreads the idle time that prompts need.
- A share of 0.75 refused 160 of 361 requests. A prompt position costs a tenth of a token on this board, so prompts
  need about 3% of the fleet (calculated). Without any limit, 290 sessions starved prompts: 7% were on time.

## Result

| Sessions, duration, seed | p50 / p99 ITL before | After | On time before | After |
| --- | --- | --- | --- | --- |
| 48, 360 s, 1 | 166 / 211 | 166 / 195 | 100% | 100% |
| 48, 360 s, 2 | 165 / 212 | 166 / 196 | 99.2% | 99.6% |
| 145, 130 s, 0 | 165 / 231 | 167 / 193 | 93% | 98% |
| 170, 130 s, 0 | | 167 / 206 | | 85% |
| 194, 130 s (110 s before), 0 | 167 / 252 | 168 / 210 | 44% | 56% |

`lumara`'s board with 48 sessions for 90 s had 645 / 757 ms before and after the last three commits.

## The first token

Of a median of 0.8 s, 0.1 s opens the run, and the rest is prefill with the routes to and from the lane. The slowest
are prompts of several hundred new tokens after a long history, because each position is charged its own KV reads.
Prefill on an idle lane, for the prompts of `chat` (calculated, without any network delay):

| Stages | p50 | p90 | p99 |
| --- | --- | --- | --- |
| 4 | 0.36 s | 0.78 s | 2.01 s |
| 6 | 0.34 s | 0.66 s | 1.57 s |
| 8 | 0.31 s | 0.59 s | 1.33 s |

Under load the simulated p99 was 2.8 and 4.5 s before these changes, and 4.2 and 5.2 s after them (seeds 1 and 2).
A p99 of 2 s is out of reach with four stages. Eight add 20 ms to every token
([lane-shape.md](lane-shape.md)), which the p99 ITL cannot spare.

### A second attempt

In a full-size run (measured), 67 of 1,723 first tokens took over 2 s. Most belonged to prompts whose new positions times their
context exceeded 150,000, and a few to a long history that was copied to another lane. The station's estimate charged
every position a context of 300, and so was up to 2.5 times too low for exactly these prompts.

A model of the pipeline with its mirrors and handoffs gives, for an idle lane of 4 stages (calculated):

| New positions, history | Board time / 8 | Chunks of 16 | Chunks of 32 | Chunks of 62 | 32, shrinking toward the end | Measured before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 376, 1,200 | 1.7 s | 2.8 s | 2.8 s | 3.5 s | 3.0 s | 4.3 s | 4.1 s |
| About 900, 0 | 1.9 s | 3.4 s | 2.8 s | 3.0 s | 2.9 s | 3.5 s | 3.4 s |
| 1,540, 0 | 4.4 s | 6.9 s | 5.8 s | 6.2 s | 6.0 s | 8.1 s | Not in the run |

The first two rows are about the 99th percentile. I had expected smaller last chunks to shorten the drain of the pipeline,
but they read the weights more often, and gained nothing. The earlier figure of 2.0 s was too optimistic: these prompts need
nearly that much board time alone, and about 0.35 s pass before and after the prefill.

"After" has the context in the estimate, and a weight of 0.3 instead of 0.04 for the prompt's time in the lane choice. It is a
run of 190 s with the same prompts, and the two changes were not measured separately. Of the slow prompts in both runs, some
gained a quarter (5.9 to 4.6 s, 4.4 to 3.3 s) and one lost (4.4 to 6.1 s). p99 ITL was 193 ms. A high weight had cost
7 ms at 145 sessions, so it now falls to 0.04 as half of the fleet's slots fill. With that rule, the p99 first token of `chat` at three
start times went from 4.3, 3.7 and 3.8 s to 3.7, 3.8 and 3.4 s, and p99 ITL stayed at 195 to 197 ms.

What remains above the idle time is mostly one decoding stream on each member, which takes 22% of its board. A p99 of 2 s
needs a prompt to use the boards of several lanes at once, and a copy of its rows back. That is not built.

## What did not help

- **Lanes of one column**, which need no cross-plane link: 173 / 209 ms against 167 / 211 ms at 145 sessions.
- **Sharding the head** saves 2.6 ms and adds an exchange of 2.5 ms (calculated).
- **A fourfold estimate of a handover's copy time** took the on-time share at 194 sessions from 56% to 60%, and no
  handovers at all to 69%, with 63 migrations instead of 13. Neither is in the code: both also change `lumara`.
- **A `PREFILL_WEIGHT` of 0.25 instead of 0.04** in the lane choice gave a p99 ITL of 193 and 192 ms at 48 sessions,
  against 195 and 196 ms, but 200 against 193 ms at 145 sessions. The weight therefore depends on the load.

## Still open

- At 194 sessions nearly every late request misses its first token: a prompt of 50 tokens needs 1.3 s in the
  idle time of a lane with 7 or 8 streams, and is allowed 1.25 s in all.
- The remaining gaps over 200 ms are mostly detours that both turns take, and contexts over 1,000 tokens.
