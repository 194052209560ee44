# The layout of the prefill pipelines, and admission

## The problem

The [timetable](prefill-pipelines.md) chose workers for each prompt, and replanned all prompts twice a second. A prompt ran at the speed of its slowest shared worker:
first tokens took 8.2 / 55 s at p50 / p99 while the spares were half idle ([measured](time-breakdown.md)). A standing pipeline has boards of its own, so the question
becomes how to keep about five of them, 64 boards each, on spares that lanes keep taking and returning.

## How the figures were made

- **Fluid** figures are simulated. The real scheduler runs at the full size of `lumara`, with 400 sessions of `chat` and 5% of links down. A pipeline is a rate, which a shared
  board divides. A moved owner stalls its prompt for 50 ms plus the copy of its rows, and the handover and first pass are a fixed 0.75 s. There are no frames, no token gaps and no host.
  A run of 220 s takes a minute and has about 310 prompts, so differences under 0.2 s at p50 and 4 s at p99 are noise. The harness was a script, and is not in the repository.
- The packet simulator needs over 8 minutes for 200 s of a third of the shell. That has only one or two pipelines, and so cannot show how they disturb each other.

## What happens to a busy pipeline when a lane takes a stop

The dynamic program assigns the stops to a subsequence of the sorted spares, so it repairs a hole by shifting every stop up to the nearest unused spare.

| Option (fluid, seed 0) | First token p50 / p90 / p99 (s) | A prompt's hops (s) | Owners moved per s | Prefill scheduling (cores) |
| --- | --- | --- | --- | --- |
| A. Always shift, and every prompt follows | 3.0 / 6.4 / 12 | 0.67 | 19 | 0.087 |
| B. Always shift, and running prompts keep their workers (faea005) | Collapses: 20 / 79 / 84, with refusals | 1.8 | 113 | 0.27 |
| C. Replace the stop by the nearest free spare, and never shift | 3.3 / 6.8 / 12 | 0.99 | 2.9 | 0.039 |
| D. As C, and shift once the detours add up to 1 stall | 3.0 / 6.5 / 12 | 0.73 | 12 | 0.041 |
| The same at 3 stalls | 3.2 / 6.7 / 12 | 0.80 | 8.9 | 0.036 |

**D was chosen**, at 2 stalls. A stall includes the copy of the rows and 5% of the backlog, so slow links and long queues almost never shift.

- A is as fast in the fluid model, but it failed two fault tests. At 2 Mbit/s, opening a pipeline moved three running prompts, and one stalled. It also copies the most rows.
- **B was my wrong guess.** Within one pipeline it is free, because the entrance paces old and new prompts together. But a shift moves the boundaries between pipelines, and the displaced
  prompts of all pipelines chose the same unused spares, up to seven on a board. The small tests passed, and a run on processes confirmed the collapse (5.3 / 83 s). The rule since is that a board has one pipeline.
- C decays. The free spares are far away, so each replacement adds two long hops, and idle pipelines are then built from scattered leftovers. With 87 third members its hops reached 1.3 to 1.6 s.

## Third members

Their price follows the prefill backlog, which became about five times shorter. They then took 87 boards, which is more than a pipeline.

| Price (fluid, option A or D) | Third members | Pipelines' speed | First token p50 / p90 / p99 (s) |
| --- | --- | --- | --- |
| As before | 71 to 74 | 3.8 | 3.2 / 6.9 to 8.0 / 17 to 22 |
| Five times higher, chosen | 10 to 25 | 4.7 to 4.9 | 3.0 to 3.1 / 6.4 to 6.9 / 12 to 15 |

The fluid model has no token gaps. On processes, p99 ITL at the higher price was 572 ms, against 577 ms with the timetable. The lower price was not measured on a quiet host.

## Smaller decisions

| Decision | Evidence |
| --- | --- |
| The seat is taken at arrival, but a prompt that waits over 4 s lends its lane's boards to the layout | This replaces a late seat, and needs no message. At 440 sessions (fluid), p90 is 9.7 s with it and 11.1 s without, and p50 and p99 are equal. Lending the seat of every long prompt made a prompt move its own stops just before its end |
| A prompt changes to an idle pipeline only for a gain of over 2 s | It never happened in that run. It spreads the prompts when boards return after a fault |
| Fast boards and slow links get one board per layer | Calculated at the start, from 64 positions' stop times against the added hops |
| Without spares for a pipeline, a region has one shared pipeline | Each stop takes the board with the most idle time per stop. One entrance still orders all prompts |
| A finished layer keeps its workers | Otherwise a new owner copies rows that only the lane needs. Replacing one worker of such a layer alone paired two boards that lack the same quarter; the simulator's stop check found that in 4 of 60 seeds |
| Strips of 5.5 columns | A prompt's hops take 0.76 s, against 0.87 s with 3 columns and 0.79 s with 11 (fluid) |
| The assignment counts a pipeline's stops, and not its real hop delay | The real one saved 0.06 s of hops and nothing of the first token, for twice the CPU (fluid). Not committed |
## Admission

The backlog limit of 45 s treated all prompts alike. A dozen long prompts closed admission although short ones would have overtaken them, and a short prompt could be admitted to wait 45 s, three times its allowance.
Now the scheduler predicts each wait in the entrances' order. A key is refused while a new short prompt of its own would wait over 15 s, or an admitted one 15 s past its deadline or 60 s in all.
A prompt counts as at least 32 positions, which replaces the limit on their number, and as at most 60 s, because it occupies only one pipeline.

| Limit (fluid, 1,600 sessions for 100 to 120 s) | Longest wait, relative to the benchmark's limit for a prompt | Refusals in each 20 s after the surge |
| --- | --- | --- |
| 20 s | 2.75 | 55, 42, 17, then none |
| 12 s | 1.5 | 75, 72, 14 (the run ended after 50 s) |

At 3 the verdict fails. The two runs differ in the time and length of their surge. 15 s lies between them, and was not run in this model.
Waits exceed the limit because admitted streams take spares: the pipelines' speed falls from 5 to 3.3 during the surge. Doubling the reserve of spares did not reduce the moves in a surge, which were mostly shifts. That is why a stall counts the backlog.

In the packet simulator, five planes with 60 sessions and a surge to 240 for 120 s gave no admitted stream an error and no hung prefill, at a limit of 15 s. Refusals fell from 240 to 19 per 20 s
in the 80 s after it, but did not end: that shell also refused 23 requests before the surge. It had 63 spares, and only 36 had a stop, because 31 per ring are too few for a second half pipeline.
**Small shells lose the most to this remainder.** A third of `lumara` uses 99 of 129 spares. A further pipeline with two stops per board could use the rest, and was not built.

## On processes

One run at 6560d57 with the higher price: `lumara`, `chat`, 200 s, at `time_scale` 2 because the host had 7 cores of steal. It precedes the work on the [handover](handover.md).

| | Timetable | Pipelines |
| --- | --- | --- |
| First token p50 / p99 (s) | 8.2 / 55 | 4.8 / 14.8 |
| Prefill p50 / p90 / p99 (s) | 6.4 / 24 / 52 | 3.0 / 5.9 / 12.4 |
| Copied rows per s | 152,000 | 114,000 |

A typical prompt of 46 positions needs 0.9 s for its first position to pass the boards, 0.6 s for the others, and about 0.8 s of hops (calculated). The other 0.8 s are its wait, its plan and its history's copy.
About 45 of 360 spares have no stop: the reserve, those of the wrong quarter, and the remainder below half a pipeline.
