# Service tiers

Figures are simulated on `small`, one seed each, unless they say otherwise. Each has only 10 to 31 requests, so its percentiles are rough. No time was measured on real processes.

## The problem

Behind a bulk job, half of the urgent messages got a 429, and the rest waited up to 19 s. The targets:

- Behind a full backlog, a short priority prompt is never refused, and waits at most 1.5 times as long as on an idle fleet.
- Unlimited flex work changes `chat`'s p99 ITL by under 2%, and its first tokens by under 20%.

## Seats

| Option | Verdict |
| --- | --- |
| The scheduler ends a stream | No. It saves about three messages' delay, but fixed lanes have no scheduler, and would need a second mechanism |
| **Stations report their newest streams, and the waiting station names the station that ends one** | Chosen, for both layouts |
| Report whenever the load exceeds a half | No. A cluster that never sees a priority request would send messages for it. Default streams are reported only for 300 s after one |
| On fixed lanes, end one stream per round until a slot is free | Failed. The slot limits follow the orbit and stations race, so a full fleet is several streams over its limit. 23 measured priority requests and their warm-up ended 92 streams, and waited 2.6 s |
| **On fixed lanes, start as soon as one stream is ended** | Chosen |

On bands, a request preempts only after the scheduler has found no slot for that very stream. The offer's `is_full` is false while a backlog refuses the other prompts first.

## Prefill on bands

The number of prompts in the pipelines [must stay bounded](pipeline-overload.md). A priority prompt is admitted if a default one would be, or if the priority prompts alone are within a quarter of the limit.
Flex prompts do not count against the others, and start only while all prompts are within a quarter. The total is then at most 1.5 times the limit. Other shares were not tried.

| Load | Priority requests refused | Their first token p50 / p99 (s) |
| --- | --- | --- |
| Idle | 0 of 28 | 1.08 / 1.7 |
| 100 sessions with prompts of 400 tokens, without the preemption of seats | 6 of 10 | 3.81 / 5.0 |
| 60 such sessions for 36 s, with it | 0 of 10 | 2.26 / 3.5 |

That is 2.1 times the idle wait, and misses the target. On `small` the backlog holds every seat, so nearly each request first ends a stream.
Its station learns of that need with the scheduler's next heartbeat. Sending it at once gave 2.40 / 4.7 s, which is no gain, and was not kept. The rest of the wait has not been broken down.

`python -m benchmarks.tier_model --duration-s 200` runs the real scheduler against a fluid model of `lumara`. Its transit time is a constant 2.2 s and its step 0.25 s, so it shows only admission and order.

| Sessions | Tier | Refusals | First token p50 / p90 / p99 (s) | Forecast p99 gap (ms) |
| --- | --- | --- | --- | --- |
| 10 priority | Priority | 0 | 2.5 / 2.5 / 2.5 | 490 |
| The same, and 1,600 default, with 6,297 refusals | Priority | 0 | 2.5 / 2.5 / 2.75 | 539 |
| 133 default | Default | 0 | 2.5 / 4.05 / 8.9 | 512 |
| The same, and 400 flex, which get 225 tokens/s | Default | 0 | 2.5 / 4.28 / 8.9 | 522 |
| 400 default | Default | 0 | 2.75 / 4.75 / 10.4 | 538 |
| The same, and 400 flex, which start nothing after the ramp | Default | 0 | 2.75 / 5.83 / 20.9 | 536 |

The cause of the last row's longer tail is unknown. This model does not let a default request take a flex seat.

## Prefill on fixed lanes

Three sessions send priority prompts of 20 words. *Bulk* is 100 default sessions with prompts of 400 tokens, and *seats* is 100 with replies of 1,000. No priority request was refused.

| Design | First token p50 / p99 (s): idle | Bulk | Seats | Others' p99 ITL (ms): bulk, seats |
| --- | --- | --- | --- | --- |
| 64 times the weight in fair queueing | 0.88 / 1.6 | 3.92 / 8.5 | 2.63 / 3.4 | 267, 305 |
| Also decode priority for the last 64 positions, and the start without a free slot | 0.94 / 1.5 | 1.87 / 2.7 | 1.56 / 2.2 | 266, 342 |
| **Also the fastest lane, with no handover** | 0.94 / 2.3 | 1.45 / 2.3 | 1.53 / 2.3 | 366, 445 |

The medians are 1.54 and 1.62 times the idle one, which misses the target narrowly. The other streams pay for it with a longer p99 gap.
A strict order by tier was not built, because a prompt without progress ends after 10 s.

## Flex on fixed lanes

14 sessions of `chat`, and 50 flex sessions without pauses.

| Design | `chat`'s first token p50 / p90 (s) | p99 ITL (ms) | Flex tokens/s |
| --- | --- | --- | --- |
| No flex work, 200 s | 2.01 / 5.5 | 267 | |
| An eighth of the weight in fair queueing, 200 s | 3.11 / 7.6 | 267 | 52 |
| No flex work, 160 s | 1.69 / 4.3 | 267 | |
| 1/32 of the weight, and the others' choice of lane ignores flex prompts | 2.23 / 9.3 | 268 | 52 |
| The same, admitted only below a quarter of the load | 2.41 / 4.0 | 267 | 18 |
| **Half of the load, and flex streams take the slowest lanes and stay there** | 1.81 / 5.9 | 267 | 41 |

The wrong guess was that the order of prefill is the cause. Later turns, which have little to prefill, were delayed as much.
The likely cause is that flex streams took the best lanes, where their decode passes preempt all prefill and raise the lane's cost, so that a turn leaves its cached rows.
With flex streams on the slowest lanes, the median is 7% later, the p90 38% and the p99 6%.
