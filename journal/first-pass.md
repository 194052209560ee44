# From a prompt's last chunk to its first token

## The problem

At full size on real processes, a typical request spent 0.77 s in the copy to its lane and 0.90 s in its first pass ([time-breakdown.md](time-breakdown.md)).

- **The copy** started only after the last layer's report: to the station, a request to the members, their pull, the rows, a reply, and then the route. That is six long trips.
- **The first pass** is 0.52 s of work. The rest is the wait for the lane's phase, which is half a period on average in a lane with another stream, and the trips to the lane and back (calculated).
  `ROUTE_LEAD_S` does not delay a first pass. In a lane with two streams, a first token can only appear once per period, or one of the two gets a long gap.

So the limit after the last rows is half a period and one trip, about 0.3 s (calculated).

## Each step's gain

Simulated on a third of `lumara`: `chat`, 133 sessions, seed 1. The time is from the station's receipt of the last layer's last report to its receipt of the token.

| Step | Requests from 30 to 90 s: mean (p50 / p90) | From 30 to 180 s | Copy, then pass (means, to 90 s) |
| --- | --- | --- | --- |
| Before | 1.24 s (1.18 / 1.72) | 1.32 s (1.31 / 1.75) | 0.50 + 0.74 s |
| Requests wait at the owners | 0.81 s (0.79 / 1.02) | not run | 0.07 + 0.74 s |
| And the first pass trails | 0.40 s (0.37 / 0.77) | 0.44 s (0.39 / 0.87) | 0.17 + 0.23 s |

There are 87 or 88 requests to 90 s, and 188 to 180 s. The scheduler of the pipelines changed between the rows, so only this interval is comparable.
The last row is from before the fixes below, and the second from after three of them. With those three, 110 sessions and 8 turns per conversation (seed 3, 66 requests) gave 0.35 s (0.34 / 0.56). Nothing was measured on real processes.

| To 180 s | ITL p50 / p90 / p99 / p99.9 (ms) | Second token's gap, p50 / p99 (ms) | Copied rows | Relayed packets |
| --- | --- | --- | --- | --- |
| Before | 511 / 533 / 547 / 930 | 510 / 550 | 4.9 million | 3.4 million |
| After | 511 / 532 / 547 / 850 | 510 / 540 | 4.7 million | 3.6 million |

## The design

**Rows.** When the last chunk has passed layer 0, the station asks for all rows. One holder per ring pulls them from the owners, where each request waits until its frame is complete.
The others pull from their inner neighbor, which passes each frame on. An owner that loses its layer forwards the waiting requests, so a move needs no message from the station.

**The pass** leaves as soon as the members have confirmed the run. It has the lowest priority, and leaves the board at a layer without rows, or when a share is overdue.
The members need no agreement on what has arrived: the one with the rows sends its share, and the other finds it later.
The lane's other stream preempts it between two steps, and so waits for at most one. Its head has an ordinary priority, which puts the stream in phase.

A stage fills the idle time almost exactly, so a pass that is preempted in its last step would lose a whole period. One that has all its rows when a turn starts therefore gets that turn.

**Both are speculative.** The station's phases are unchanged, and a failed early copy is no evidence against its source. The ordinary copy and first pass follow.

## What failed

| Symptom | Cause | Fix |
| --- | --- | --- |
| Short prompts took up to 1.8 s | The requests overtook the plan, which visits 64 workers in turn, and were refused | A request waits up to 1.5 s for the plan |
| A run restarted after its first token | The seat had changed. The old pass finished first, and the second pass went to a lane without the first one's rows | A change of lane or plan closes the run on the old members |
| A restart after 5 s | Holders waited for a neighbor whose own copy had failed | Such a copy is replaced 1 s after the prefill's end |
| Two lost layers were rebuilt one after the other | A copy that waited for the first layer hid the refusal of the second | No request waits while a layer is lost |
| `generation_stalled` at 0.5 Mbit/s | That replacement canceled copies that were advancing, and the duplicates filled the link | The second counts from the last progress |

## Not built

- **A nearer seat.** Ten times `COPY_COST_PER_ROW_S` gave 0.33 s instead of 0.35, 2% more copied rows and 4% fewer relayed packets (the run with 8 turns). That is noise, and its histories were short, with 130 rows at the median.
  Of 43 next turns with over 64 cached rows in the main run, 2 got a seat on their rows' holders.
- **Fewer copies.** Four holders per ring, and the pipeline, each need every row. At 2.6 requests/s and an assumed 300 positions that is 125,000 of the 152,000 rows/s (calculated), and three of the five copies cross one link.
  Relayed packets rose by 7%, which was not traced.
- **Bulk routes around the pairs' links.** A source does not know where the lanes are, and they move. All shortest routes cross the same number of links between planes, so no fixed weight helps.
- **The last token in the pipeline,** with only the head on the lane. The first token must still be in phase, so it gains nothing over an ideal trailing pass (calculated).
- **Keeping a history's copy** when the final request arrives. The rest of the history now comes from the owners. A short turn with a long history still takes 0.8 to 1 s, and is the next thing to measure.
