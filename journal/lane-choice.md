# Which lane a stream uses

## Problem

About 330 streams decode at once, and a lane of 8 stages serves 8 without queueing. A third of the 64 lanes have
pairs in a polar zone at any time, and each such pair adds about 45 ms. Prompts need another 150 to 300 boards.
A third of the load comes from one station.

## Structure

| Option | Verdict (calculated) |
| --- | --- |
| A route per stream, with the same layers all along a plane | Weights never move, but independent routes queue at random. Streams that share one cycle keep their spacing |
| Hand each role to the satellite behind it | Moves every lane's rows every 179 s |
| Long lanes along two planes, never drained | Always 2 or 3 polar pairs in most lanes: p99 about 780 ms with no way to avoid them |
| **Fixed compact lanes; streams leave a lane before it slows** | Chosen. No weights move for the poles, and only a stream that is still running moves |

Stations choose, not the controller, so polar draining continues without a controller. Each evaluates the same
forecast for the next three minutes and broadcasts its load. A cached prefix, a handover after prefill, a
migration and a recovery are one operation: open a run that copies rows from where they are.

The first two options were not simulated.

## Where the prompt is computed

Measured on `lumara` with `chat`, on one host that was at its CPU limit in all three runs.

| Rule | p99 ITL | On-time share | Remark |
| --- | --- | --- | --- |
| Pick the best decode lane; prefill elsewhere if it needs over 50% of the allowance there | Collapsed | | 16-row chunks over long routes flooded the host |
| The same at 70%, with a penalty per row and hop | 955 ms | 99.0% | Three quarters of all prompt positions were copied |
| Pick the best lane that has room for the prompt within 80% of the allowance | 843 ms | 93.8% | 240 s run. Long prompts starved as new streams filled their lane |

The present rule allows 120% of the fixed part of the allowance and 45% of the per-token part, so short prompts
stay and long ones go to lanes that decoding avoids. A lane's pending prefill also counts as up to four streams.
`docs/performance.md` has its figures.

## Wrong guesses on `lumara-fast`

- I estimated a prompt position at the cost of a decode pass, 141 ms. Batched, it costs 13 ms. Nearly every long
  prompt was therefore handed over: on-time share 89%, p99 first token 6.3 s. With the batched cost it was 99.7%
  and 3.6 s.
- I then scaled the distance penalty by the token time, reasoning that distance adds nothing to the gap between
  tokens. p99 ITL went from 228 ms (six hosts) to 243 ms (one host). Distance may matter through its changes: a
  20-hop route is repaired or replaced every few seconds. The penalty is absolute again.

## What made the tail on `lumara`

I logged every visit of every pass in a full-size run (measured, `time_scale` 2.1 to 2.3 on 13 cores, start time
1,000 s, 220 s). The columns are means in ms over the tokens between the 98.5th and 99.5th percentile.

| Version | p99 ITL | Service | Queueing and repair | Between stages | Change of the route down | Store and API |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 821 | 594 | 98 | 59 | 36 | 13 |
| After | 772 | 653 | 52 | 51 | 5 | 8 |

The first row's breakdown undercounts solo stages, because part of its log was not flushed. I had blamed polar lanes,
but they carried only 3% of the tokens. Lanes held 7.5 streams on 8 stages, so they had no slack, and one delayed
pass delayed all its followers. Three changes lie between the rows, and were not measured separately:

- **Repetition.** A token crosses about 28 links with lazy acknowledgements. At a loss rate of 1e-4, 0.3% of tokens
  waited 130 ms for a retransmission, and on a handoff so did the passes behind them. Those frames are now sent
  twice, back to back, which costs no wake-up. Repeating the 128 exchange frames too would remove a 30 ms delay
  from 1.3% of tokens for about 5% more CPU (calculated), and is not done.
- **A lookahead that ends with the reply.** A short reply may use a lane that turns polar later. The mean load fell
  from 7.5 to 7.3 streams per lane.
- **Shares sent ahead** ([host-cost.md](host-cost.md)), which hides host lateness from the partner.

What remains is mostly physics: the slowest 1% have 1.6 stages with a failed pair link, at 46 ms each. Sharding
such a stage over the 11 ms detour would cost 32 ms instead, but would occupy both members for 98 ms per pass and
so slow a lane of 8 streams to 786 ms (calculated).
