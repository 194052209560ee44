# Service tiers

Figures are simulated on `small`, one seed each, unless they say otherwise. Each has only 10 to 31 requests, so its percentiles are rough. The [later sections](#a-priority-requests-wait-on-lumara) are about `lumara`.

## The problem

Behind a bulk job, half of the urgent messages got a 429, and the rest waited up to 19 s. The targets:

- Behind a full backlog, a short priority prompt is never refused, and waits at most 1.5 times as long as on an idle fleet.
- Unlimited flex work changes `chat`'s p99 ITL by under 2%, and its first tokens by under 20%.

## Seats

This design was later [replaced](preemption.md).

| Option | Verdict |
| --- | --- |
| The scheduler ends a stream | No. It saves about three messages' delay, but fixed lanes have no scheduler, and would need a second mechanism |
| **Stations report their newest streams, and the waiting station names the station that ends one** | Chosen, for both layouts |
| Report whenever the load exceeds a half | No. A cluster that never sees a priority request would send messages for it. Default streams are reported only for 300 s after one |
| On fixed lanes, end one stream per round until a slot is free | Failed. The slot limits follow the orbit and stations race, so a full fleet is several streams over its limit. 23 measured priority requests and their warm-up ended 92 streams, and waited 2.6 s |
| **On fixed lanes, start as soon as one stream is ended** | Chosen |

On bands, a priority request repeats a preemption only after the scheduler has found no slot for that very stream. The offer's `is_full` is false while a backlog refuses the other prompts first.

## Prefill on bands

The number of prompts in the pipelines [must stay bounded](pipeline-overload.md). A priority prompt is admitted if a default one would be, or if the priority prompts alone are within a quarter of the limit.
Flex prompts do not count against the others, and start only while all prompts are within a quarter. The total is then at most 1.5 times the limit. Other shares were not tried.

| Load | Priority requests refused | Their first token p50 / p99 (s) |
| --- | --- | --- |
| Idle | 0 of 28 | 1.08 / 1.7 |
| 100 sessions with prompts of 400 tokens, without the preemption of seats | 6 of 10 | 3.81 / 5.0 |
| 60 such sessions for 36 s, with it | 0 of 10 | 2.26 / 3.5 |

That is 2.1 times the idle wait, and misses the target. On `small` the backlog holds every seat, so nearly each request first ends a stream.
Its station learns of that need with the scheduler's next heartbeat. Sending it at once gave 2.40 / 4.7 s, which is no gain, and was not kept.

`python -m benchmarks.tier_model --duration-s 200` runs the real scheduler against a fluid model of `lumara`. Its transit time is a constant 2.2 s and its step 0.25 s, so it shows only admission and order.

| Sessions | Tier | Refusals | First token p50 / p90 / p99 (s) | Forecast p99 gap (ms) |
| --- | --- | --- | --- | --- |
| 10 priority | Priority | 0 | 2.5 / 2.5 / 2.5 | 490 |
| The same, and 1,600 default, with 6,297 refusals | Priority | 0 | 2.5 / 2.5 / 2.75 | 539 |
| 133 default | Default | 0 | 2.5 / 4.05 / 8.9 | 512 |
| The same, and 400 flex, which get 225 tokens/s | Default | 0 | 2.5 / 4.28 / 8.9 | 522 |
| 400 default | Default | 0 | 2.75 / 4.75 / 10.4 | 538 |
| The same, and 400 flex, which start nothing after the ramp | Default | 0 | 2.75 / 5.83 / 20.9 | 536 |

The last row's longer tail came from [the flex streams of the ramp](#flex-on-lumara), which no request then preempted.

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

## A priority request's wait on `lumara`

The bundled `priority-long-prompts` and `priority-long-replies` send prompts of 20 words behind each kind of backlog. We first simulated them on a third of `lumara`, with 11 planes, and read the stations' timelines.

**Long prompts cost almost nothing,** since [short prompts overtake large chunks](prefill-latency.md) (0a7b838). With 20 prompts in 5 pipelines, the station had a first token after 1.8 to 2.0 s, against 1.7 to 2.1 s when idle.
We had suspected the entrance's rule for overdue prompts, the others' chunks and the choice of the pipeline. Together they add about 0.1 s, and none was changed.

**Full seats cost over a second,** in three parts:

| Part | Idle (s) | Full (s) | Cause | Change |
| --- | --- | --- | --- | --- |
| Until the placement | 0.09 | 0.55 | The station learned of the lack of a slot from a heartbeat, and acted in its next tick | It preempts on admission if the last offer was full: 0.12 s. The scheduler also reports an unseated stream at once |
| Prefill | 1.65 | 2.23 | The only spares are at the poles, without cross-plane links. A pipeline's hops take 0.85 s instead of 0.3 | None |
| Copy and first pass | 0.05 | 0.25 | The pass waits for the lane's other stream, first in the last ring and then for the head | The pass preempts that stream after its first stage |

What each change gains by itself (simulated, one seed):

- **The earlier preemption** (355b826): the client's p50 / p90 fell from 3.19 / 4.01 to 2.83 / 3.28 s for 19 requests, with 25 preemptions in both runs. The idle p50 was 2.07 s there, because stations of that shell often delegate.
  It makes a prefill that overlaps the wait for a seat pointless, which could save only 0.03 s more.
- **The preempting pass** (9ec4256): beside one decoding stream on 9 planes of `small`, ten first tokens took 2.12 s on average instead of 2.40. The other stream pays with one gap of 0.59 to 1.07 s instead of 0.55.
  No fault seed has priority requests, so we ran 19 seeds of bands, replicas and cells once with every first pass marked as urgent. All passed.
- **Free slots for polar streams** (857b60c). New streams took each slot that left a polar zone, so the streams that entered one could not move, and stayed on the spares' boards.
  In the fluid model with 600 sessions of long replies, after 195 s (calculated):

| Admission | Streams | On detours | Spares | Pipelines |
| --- | --- | --- | --- | --- |
| While any slot is free | 484 | 72 | 63, falling | One of half the depth |
| Only below the slots that the scheduled links allow | 434 | 13 | 139, steady | One and a half |

With all three, measured on real processes in one cluster at `time_scale` 2, one run each. Every token was right. The idle run was marked as host-limited, with a p99 lateness of 5.8 ms. The earlier code was not run at this size.

| Backlog | Refused | First token p50 / p90 / longest (s) | Ratio of the p50 | Median queue, prefill, copy and first pass (s) |
| --- | --- | --- | --- | --- |
| None | 0 of 21 | 1.82 / 1.87 / 1.91 | | 0.10, 1.58, 0.03, 0.03 |
| Long prompts | 0 of 36 | 1.98 / 2.18 / 2.47 | 1.09 | 0.10, 1.72, 0.07, 0.03 |
| Long replies | 0 of 40 | 2.90 / 4.11 / 6.04 | **1.59** | 0.10, 2.43, 0.10, 0.06 |

The last row missed the limit by 0.17 s, until [urgent prompts](#urgent-prompts-on-the-lanes-boards). Its slowest quarter mostly waited about a second or more for the copy and the first pass, probably on a detour, because a lane of a full band cannot slide.

| Not built at first | Estimate |
| --- | --- |
| A pipeline of one stop per layer for short priority prompts, on the most compact spares | It halves the hops and doubles the time per position. Where the layout happened to have one, prefill took 0.15 s less (simulated). Choosing its boards freely should gain more |
| A compact pipeline outside the poles, kept free for priority | It takes 32 of 430 seats, and must follow the orbit |
| Priority chunks on the lanes' boards, ahead of decoding | Each request would delay 64 streams by 0.3 s. It is the only remedy on a shell without spares, where the ratio is 3.4 (simulated on `small` with 4 layers) |

On fixed lanes, `tests/station/test_tier_waits.py` gives ratios of 1.00 and 1.05 with 4 layers on slow boards. With 32 layers, the bundled workloads give 1.00 behind 60 sessions of long prompts and 1.07 behind 100 of long replies, against 1.39 s when idle (simulated on `small`, one seed, no refusal).

One new test failed in three runs of eight, although the simulator is deterministic. That was [a freed array in the slot search](bugs/freed-lane-records.md).

## Urgent prompts on the lanes' boards

We simulated `priority-long-replies` on a third of `lumara` with 200 sessions, and logged each priority request's phases, pipeline and slot. Idle, its station has the first token after 1.80 s. With every seat taken it took 2.95 s, as on real processes.

| Part of the extra wait | Size | Cause | Change |
| --- | --- | --- | --- |
| Hops | 0.55 s | The spares are at the poles | A pipeline of its own on the boards next to its lane, if the standing one would take 1.5 times as long |
| Replaced stops | Up to 1 s, for most prompts | Lanes keep taking the few spares, and a prompt had up to 11 plans | It keeps a stop that a lane takes |
| Copy and first pass | 0.7 to 3.8 s, for a quarter | The free slots of a full cell are those that streams have left: on a failed link, or on another lane's boards. A prompt took one, because it might clear during the prefill | It prices and leaves such a slot like a stream that has its rows. It does not wait for vacancy |

The first two need *urgent* chunks, which preempt decoding between two steps. They are the last 64 positions of a priority prompt, as on fixed lanes.

| Seed 71, from 32 to 80 s (simulated) | Requests | First token p50 / p90 / longest (s) | Ratio | Median prefill (s) | Others' ITL p90 / p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| Before | 44 | 2.95 / 4.56 / 5.97 | 1.64 | 2.38 | 522 / 848 |
| Urgent chunks, kept stops and own pipelines | 45 | 2.54 / 5.30 / 6.56 | 1.41 | 2.19 | 618 / 910 |
| Also the choice of the slot | 47 | 2.49 / 3.00 / 6.19 | 1.38 | 2.22 | 650 / 956 |

The first row's ITL is from the clients' report, and the others' from the stations. A third of the prompts got their own pipeline, and no run restarted.
On `small` with 4 layers, which has no spares when full, the median fell from 5.75 to 2.26 s, against 1.72 s when idle.

Two more seeds, from 32 to 70 s, with all changes. The last rows use an own pipeline from a ratio of 1.2 (simulated):

| Code | Seed | First token p50 / p90 / longest (s) | Own pipelines | Others' ITL p90 / p99 (ms) | Their tokens |
| --- | --- | --- | --- | --- | --- |
| Before | 72 | 2.87 / 5.49 / 6.86 | | 522 / 872 | 9,584 |
| | 73 | 2.97 / 5.59 / 6.30 | | 522 / 864 | 9,626 |
| **From 1.5** | 72 | 2.50 / 3.16 / 4.05 | 40% | 783 / 1,013 | 8,906 |
| | 73 | 2.53 / 3.03 / 5.19 | 31% | 604 / 947 | 9,172 |
| From 1.2 | 72 | 2.02 / 2.53 / 3.19 | 91% | 843 / 1,153 | 8,408 |
| | 73 | 2.11 / 3.18 / 4.16 | 94% | 840 / 1,131 | 8,488 |

At about one priority request per second, the others lose 5 to 7% of their tokens, and 12% with the lower ratio. That ratio still misses the p90 in one seed. The pipelines of the main job have hops of 0.88 s,
so each priority request would also delay dozens of its streams (calculated). We kept 1.5. Without other tiers, a simulated `chat` on `small` with bands has the same history before and after this section's changes and those for flex.

Measured on real processes at full size: a255b77a, seed 1452, one pair, with no refusal of a priority request and no wrong token. The default tier's ITL was 514 / 886 ms at p50 / p99.

| Backlog | Requests | First token p50 / p90 / longest (s) | Ratio at p50 / p90 |
| --- | --- | --- | --- |
| None | 27 | 1.81 / 1.96 / 2.11 | |
| Long replies | 51 | 2.66 / 3.17 / 4.01 | 1.47 / **1.62** |

With the `openai` package, on real processes of `small` with 4 layers and slow boards. Each row is one run on shared cores, and every token and digest equaled the reference:

| Layout | Median of 7 prompts of 20 tokens, idle and full (s) | One of 400 (s) | Of 20, with three satellites killed, paused or isolated (s) | p99 lateness (ms) |
| --- | --- | --- | --- | --- |
| Bands | 1.79, 2.65 | 22, 45 | 2.5 to 3.9 | 35 |
| Fixed lanes | 3.00, 3.15 | 32, 38 | 3.1 to 3.5 | 5 |
| Fixed lanes, beside a build | 3.49, 3.19 | 39, 41 | 2.6 to 3.4 | 410. Several satellites were silent for seconds, and one idle request got `generation_stalled` |

- **An own pipeline gains less than its hops predict.** They take 0.24 s, but a chunk waits for the committed step of each busy board, so a prefill takes 1.7 to 2.1 s. It is therefore only the last resort.
- **Its stops avoid the prompt's own lane.** On `small`, the first pass otherwise took 0.55 s instead of 0.15.
- **The preemption is bounded** for each stage of a pass, so priority prompts cannot starve a stream. The satellite tells the stream's station, which would otherwise restart the run.
  A flag in the placement was the first design. It would have marked lanes that are never delayed, and ended before the late token.

| Not built | Why |
| --- | --- |
| The prompt on its own lane | Its four boards need 5 s for 23 positions (calculated) |
| An own pipeline of one stop per layer on the spares | Standing ones of that depth took 2.1 s, against 2.25 s. Concurrent prompts would share the same few boards |

**Independent review of 5b2c131d against the physics** (read, not run): no violation found. An urgent chunk starts only after the pass's committed work, and the pass resumes no earlier than the board's return.
Neither loses a charge, and the tests of preemption run with the simulator's checks of pieces and stops.

## Flex on `lumara`

Flex streams start while the fleet is under half full, as during the ramp of `chat`. They then kept their seats until no other was free, but the boards of free seats are the pipelines.
Now each other request that arrives at a load of 0.6 or more ends the newest flex stream (355b826). Only a request triggers that, so a flex stream cannot preempt itself on a small fleet.
At 0.5, nearly every request would end a stream that has just started. Other values were not tried.

The fluid model from 95 to 250 s, with each pipeline's hop delay added to its transit time for this comparison. The default tier's figures for seeds 0, 1 and 2 (calculated):

| 400 sessions | First token p50 (s) | p90 | p99 | Forecast p99 gap (ms) |
| --- | --- | --- | --- | --- |
| No flex work | 3.0, 3.0, 2.75 | 5.4, 5.8, 4.8 | 11.1, 15.8, 8.9 | 530, 529, 527 |
| 400 flex sessions, never preempted | 3.0, 3.25, 3.0 | 7.3, 8.8, 5.5 | 16.7, 26.1, 14.0 | 531, 531, 529 |
| **Preempted from 0.6** | 3.0, 3.0, 2.75 | 5.2, 6.0, 4.8 | 10.6, 14.8, 8.8 | 530, 530, 528 |

Simulated with the last rule, one seed each:

| Fleet | Flex | Requests | First token p50 / p90 / longest (s) | p99 ITL (ms) | Flex tokens/s |
| --- | --- | --- | --- | --- | --- |
| A third of `lumara`, 110 sessions, 70 to 140 s | No | 52 | 3.23 / 6.6 / 11.9 | 541 | |
| | 130 sessions | 54 | 3.24 / 7.5 / 17.8 | 543 | 0 |
| `small` with fixed lanes, 14 sessions, 20 to 200 s | No | 37 | 1.94 / 5.7 / 33.3 | 281 | |
| | 50 sessions | 36 | 1.84 / 5.6 / 34.6 | **304** | 73 |

On fixed lanes, the rule changes little: without it that seed had 1.89 / 5.0 s and 303 ms. Those longer gaps were [chance](#flex-on-lanes-of-its-own).

With 133 sessions on `lumara`, flex gets 216 to 220 tokens/s, as much as the others. Their first tokens change by at most 0.25 s, but the forecast p99 gap rises from 511 to 522 or 524 ms, which is up to 2.5% (calculated, two seeds).
Giving flex streams the longest links left it at 524 ms.

Measured on real processes at full size: 61c5795, seed 92, 300 s, one pair. Every token was right.

| Default tier | ITL p50 / p99 (ms) | First token p50 / p99 (s) | Tokens/s |
| --- | --- | --- | --- |
| `chat` | 516.6 / 552.3 | 3.62 / 13.1 | 610 |
| `chat-flex` | 516.9 / 553.6 | 3.57 / 13.4 | 611 |

Both limits hold, but only because flex got no token after the warm-up: 4,373 of its 4,437 requests were refused. The limits are harder to keep at a third of that load, where flex runs.

## Flex on lanes of its own

**Bands.** We listed the default streams with the slowest 2% of the fluid model's tokens. Most shared a lane with a flex stream, on a link of 2.6 to 2.9 ms. Flex streams had taken the free slots of the fast lanes,
and joining one of theirs saved a default stream two boards. With 133 default sessions and 400 flex ones (calculated):

| Rules | Default tier's forecast p99 gap (ms), seed 0 | Seed 1 |
| --- | --- | --- |
| No flex work | 511 | 511 |
| None | 521 | 525 |
| Price: flex prompts do not raise that of a third board | 522 | |
| Price, and weight: a flex stream counts a tenth in a lane's cost. A hundredth gave the same | 522 | |
| Price, weight, and links: flex streams prefer the longest | 519 | |
| Price, and separation: a cost for a slot beside the other kind | 523 | |
| Price, links and separation | 518 | |
| Weight, links and separation | | 519 |
| **All four** | **513** | **513** |

No rule helps by itself, and our guess that the weight would suffice was wrong. Flex still gets 208 to 210 tokens/s instead of 216, and its own p99 rises from 523 to 536 ms. Other values of the constants were not tried.
With new seeds, flex changed the p99 from 508 to 508 ms at 60 sessions, from 511 to 514 at 133, and from 518 to 518 at 190. First tokens changed by at most 5%. At 60 sessions the median gap rose from 473 to 493 ms.

**Fixed lanes.** On `small`, the slowest 1% of the tokens come from one or two link failures, so one seed's p99 shows which lane a stream happened to be on. Flex changed it by -5 to +3% per seed.
The first tokens were the real cost: default streams counted the flex streams of a lane, and crowded onto fewer lanes. They now ignore those while other lanes have room, and a flex stream leaves a lane that another tier joins.

| 14 sessions and 50 flex ones, 20 to 150 s, four seeds pooled (simulated) | ITL p50 / p99 (ms) | p99 by seed | First token p50 / p90 (s), of 115 | Flex tokens/s |
| --- | --- | --- | --- | --- |
| No flex work | 191 / 266 | 301, 248, 266, 240 | 2.29 / 6.44 | |
| Flex stays on its lane | 191 / 268 | 309, 235, 266, 238 | 2.68 / 6.98 | 74 |
| **Flex leaves** | 191 / 268 | 309, 237, 266, 237 | 2.49 / 6.72 | 75 |
| Four more seeds: no flex work | 191 / 264 | 301, 242, 242, 272 | 2.11 / 4.59 | |
| Flex leaves | 191 / 263 | 269, 233, 263, 275 | 2.26 / 5.54 | 75 |

Over all eight seeds, the p99 ITL is 266 ms with and without flex work, and first tokens are 6% later at p50 and 7% at p90. A single seed's p99 differs by -11 to +9%.
