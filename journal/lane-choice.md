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
