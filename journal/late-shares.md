# Shares that a late process sends

## Problem

The scheduler forecasts a p99 of 525 ms for the main job's lanes, and real processes gave 555. [Earlier work](token-tail.md) had looked for the difference in slides, detours and the way to the station.
I compared each gap with its *level*, the median of seven gaps, by the time since the last snapshot. One run each, at 61c5795:

| Excess over the level, p50 / p90 (ms) | Tokens across a snapshot | From 2 s after it |
| --- | --- | --- |
| Simulated, 25 to 36 s of a ramp of 50 s, without a change of group | 0 / 3 in the lane | 0 / 2 in the lane |
| Real processes on 23 cores of a busy machine, 100 to 250 s | 21 / 70 | 0 / 9 |

Those tokens are 6% of all, and were 72% of the slowest 1%. The next token was not earlier, so the lanes had lost the time for good. A sample of the run queue showed the cause: at a snapshot, the runnable processes
rose from 170 to 780 for about 60 ms.

An event runs at its scheduled time, so lateness should not accumulate. But a member that waits for a share keeps relaying, about 100 frames per second, and each frame advances its clock.
A share that the other process sent late was then timed from that clock. A late member also found its next share's timeout already expired, which cost a request and advanced its clock again.

## The change

A lent pass holds the board, so no other event of its satellite changes when its steps can run. The wait loop now gives it each share's own arrival time, and the pass catches up at the host's speed.

- **The link is still exclusive.** A transmitter keeps its last eight busy periods, and a late burst's frames use only the idle periods between them. Anything older, and the time before the link came up, counts as busy.
- **A step's timeout counts from the present,** so a pass that catches up requests no shares.
- **The interpreter's clock never goes back.** A stage that ends during a stall is handed off at the node's time, and that delay remains. So the backlog is at most one stage, and a saturated host still slows its lanes.
- **The reported lateness includes the backlog,** so it is higher than before for the same host. The average that paces prefill and admission omits it.

No simulated time changes. In `test_late_shares.py`, a stall of 20 ms inside a stage now ends the stage at the time of an undisturbed one.

**Independent review of 69104b82 against the physics** (read, not run): no violation found. A step may be timed from its scheduled arrival, and the loop runs no event before its real time.

- Every frame and burst enters the link's history, so an inserted burst overlaps none. Frames that were relayed during the stall did not wait for that burst, as they might have on a punctual host. The schedule is still one that the node may choose.
- The pass cannot start before it last got the board. Each share keeps its own arrival time, so the middle member of three still waits for the later one. Rows that arrive meanwhile are used only through the interpreter, at the node's time.
- A process that is stopped for under 0.5 s counts as late, as before, so the pass also catches up after such a `pause` fault.
- The simulator has no late shares, so its piece check does not cover this path. The tests cover a pair and the link, and no group of three.

## The work of a snapshot

A token whose stage ends during the burst, or whose report is on its way down, is still late. So the burst itself must be short. In the simulated main job, the 30 ms after a snapshot took three to four times the usual CPU,
and the next 200 ms almost twice. The first part had these messages:

| Work | Before | Change |
| --- | --- | --- |
| Notices to neighbors | 1,033, each an entry of the interpreter | Only for a link between a band's rings, and only within the ring: about 190 (calculated) |
| Link reports | 520, of which about 150 were repeats, because two intervals equal a snapshot | Each satellite repeats up to a fifth earlier, by its id |
| The choice of a report's station | 12 downlinks per report, and 14% of that profile | None. Keeping the choice for 120 s gave a gap of 4.2 s in `test_two_killed_satellites_cause_no_refusal_and_no_long_gap`, by a mechanism that I did not trace |

The second part is the new routes and prefill plans. 472 of the stations' 826 placements were repeats that awaited their confirmation, but those cost almost nothing.

## On real processes

`strip` with pairs across the planes and 24 sessions of `chat`, with and without the change of the wait loop, both at the same time. Every token was right, and each run has about 2,000:

| Host | Seeds | Without: ITL p90 / p99 (ms) | With |
| --- | --- | --- | --- |
| 30% of the processes are stopped for 30 ms about once a second | 88, 89, 90 | 527 / 547, 534 / 555, 535 / 549 | 522 / 542, 527 / 545, 524 / 544 |
| On time, with a p99 lateness of 2 to 4 ms | 85, 86, 87 | 521 / 544, 521 / 531, 520 / 537 | 521 / 537, 521 / 528, 520 / 541 |

The main job ran once before and after both changes, on two quiet machines with seed 92: 517 / 552 / 594 ms at p50 / p99 / p99.9 (61c5795), against 516 / 551 / 579 (a255b77a, which has other changes too).
I had expected 5 to 10 ms of p99. A quiet host is rarely late, so the gain is for a busy one.

## Not built

| Option | Why not |
| --- | --- |
| A member runs no later event until the share arrives | Token reports that it relays would wait for an unrelated process, and for a dead one until the timeout |
| Handoffs in the past | The link layer's timers, the pass queue and the board would all need a second clock, for 3 of a token's 67 exchanges |
