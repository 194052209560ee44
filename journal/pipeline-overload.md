# Prefill pipelines under overload

Figures are measured on real processes, on `lumara`, one run each, unless they say otherwise.

## The problem

The [standing pipelines](standing-pipelines.md) halved the median first token of the main job. Their first `surge` at full size came only after everything was built on them, and it collapsed:
337 tokens/s and 5,078 errors, where the timetable served 576 tokens/s on the same machine. The fluid model and the small shells had all passed it. f287b02 removed the pipelines (complete at e850929),
and 10dc27c brought them back.

**The lesson:** a model without frames or a host cannot show a cost per message. Run the overload at full size before building on a design.

## What happens

The short surge below shows it in two minutes: 400 sessions that start within 45 s, and four times as many from 55 s. At 10dc27c, with `time_scale` 2 on 20 cores, and rates per emulated second:

| Time (s) | Prompts with workers | Pipelines' boards | Stops moved per s, times their prompts | Relayed packets per s | Stop operations per s | p99 lateness (ms) | Restarts so far |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 47 | 481 | 150 | 161,000 | 24,800 | 2 | 0 |
| 48 | 79 | 289 | 370 | 287,000 | 15,800 | 15 | 0 |
| 66 | 132 | 192 | 1,570 | 430,000 | 10,100 | 38 | 2 |
| 96 | 127 | 128 | 2,240 | 562,000 | 3,300 | 151 | 86 |
| 133 | 188 | 260 | 1,850 | 623,000 | 6,000 | 165 | 137 |

1. **Admission overshot.** Each `Placements` message gave a station its whole offer again, and the scheduler seated whatever arrived. 106 prompts came in 6 s.
2. **A prompt costs messages while it waits.** Each has its own plan. A moved stop sends that plan to up to four satellites, and its new owner copies the rows. That cost is the rate of moves times the prompts per pipeline.
3. **Admitted streams take the spares,** so pipelines close, and their prompts move all their stops. The remaining pipelines then have more prompts each.
4. **Those messages saturate the stations and the relays near them.** Passes time out and lanes move, which moves more stops. The median lateness stayed low, so no congestion window closed.

About half of the prompts had no unstarted position. They were queued inside the pipelines, where the predicted wait hardly counted them.

## Options

| Option | Result | Verdict |
| --- | --- | --- |
| Count each prompt as more work | Still collapsed | No |
| Offer no slot above 66 prompts | Still collapsed | No: all three left the overshoot |
| Do not lend a waiting prompt's seat to the pipelines | Still collapsed | No |
| **The scheduler admits each prompt, up to 8 unfinished ones per pipeline** (10ed9c9) | See below | Chosen |
| Admitted prompts wait without a plan | Not built | A prompt without progress must end within 10 s, so this would add at most 6 s of queue. Counting a queue's advance as progress would weaken that promise |
| One plan per pipeline instead of one per prompt | Not built | It removes the plans, but not the copies of the rows |

The offer now only limits the requests that wait at the scheduler. They hold nothing, and get a 429 after 3 s. The limit follows the keys' weights as the predicted wait does, and falls on a late host.

The same short surge with that change, which ended 15 s earlier. Other work took most of the host's CPU from 45 to 75 s, by accident, which also tested a starved host:

| | 10dc27c | 10ed9c9 |
| --- | --- | --- |
| Prompts with workers during the surge | 78 to 188 | 24 to 48 |
| Relayed packets per s | 229,000 to 623,000 | 86,000 to 198,000 |
| Tokens/s | 469 | 580 |
| CPU per token (ms) | 58 | 29 |
| First token p50 / p99 (s) | 31 / 134 | 10 / 36 |
| Errors of admitted connections | 181 | 21, all between 56 and 77 s |

The main job stays far below the limit: it had at most 26 prompts, at the end of its ramp, with a limit of 44.
In the fluid model (`python -m benchmarks.scheduler_model`), 2,400 s of `chat` have no refusal, and first tokens take up to 32 s at p99 in each 300 s (simulated).

## The bundled surge

`surge` for 400 s at `time_scale` 1, on an otherwise idle 32-core machine with no steal, at b859eb9 with eec5676's constants and seed 21. The extra sessions send from 200 to 320 s. Both runs passed their verdict.

| | Without replicas | With replicas |
| --- | --- | --- |
| Errors of admitted connections | 0 | 0 |
| Tokens/s | 644 | 645 |
| ITL p99 / p99.9 / longest (ms) | 609 / 1,259 / 2,932 | 613 / 1,242 / 3,347 |
| First token p50 / p99 / longest (s) | 9.0 / 48 / 119 | 9.1 / 55 / 100 |
| Refusals in each 20 s from 300 s | 1,530, 383, 161, 132, 97 | 1,513, 393, 196, 141, 104 |
| CPU per token (ms) | 25.5 | 26.7 |
| p99 lateness (ms) | 4.5 | 7.6 |

## When refusals end

They had not ended 80 s after the surge in those runs. In the fluid model, the refusals of `surge` end 120 to 140 s after the extra sessions' last request. The aim was 60 s. The extra streams outlast the surge: a reply takes 110 s on average,
and about 125 of them still decode after 60 s. With the 325 streams of the ordinary sessions that makes 450, and the boards carry at most 430 streams with their prefill (calculated).
Earlier versions of the model ended their refusals sooner only because about 100 admitted prompts waited in the pipelines, which is the state that collapses.

That calculation took the number of extra streams as given. It is not, as the next section shows. The aim is still missed: `tests/station/test_surge.py` has the expected failure.

## Retries go last

In the model, a saturated `lumara` makes about 690 tokens/s, and `chat` needs 610. It holds about 390 streams, and refusals end when no more than 50 to 70 of them are the surge's (calculated).
A little over half of those streams outlast a minute, so a surge may leave only about 100. With equal chances for all requests it left 210, and 190 ordinary sessions were waiting behind them.
So the *order* of admission decides the recovery. A larger buffer does not, because the surge fills it too.

A prototype of the stations' queues on the fluid model compared the options (simulated). Its pipelines were 10% slower than the scheduler expects, as a guess at the real ones.

| Option | Last refusal after the surge (s), by seed | Of the 400 ordinary sessions, refused at least once |
| --- | --- | --- |
| The earlier admission | 150, 116, 121 | 280 to 304 |
| A wait of 9 s | 137 | 279 |
| Retries last, with the earlier offers | 125 | 81 |
| Retries last, and one first attempt always passed to the scheduler | 86, 91 | 57 to 62 |
| **The same, and also one retry while no first attempt waits** | 59, 64, 62, 55, 80, 45 | 48 to 85 |
| That, with a wait of 6 s from the arrival | 100, 62, 86, 111, 100, 37 | 59 to 70 |
| Eight first attempts passed on, with a wait of 6 s | 86, 64, 39, 75, 82, 115, 51 | 42 to 65 |
| That, with a wait of 9 s | 79, 72, 57 | 43 to 49 |
| Eight, and a prompt limit of 48 instead of 32 | With 6 s: 80, 66. With 9 s: 101, 80 | 49 to 63 |
| Eight, and next turns before new conversations | With 6 s: 33, 68, 83, 56, 79, 45. With 9 s: 78, 39 | 31 to 69 |
| Eight, and during the surge no retry above half the prompt limit | With 6 s: 46, 57. With 9 s: 72, 64 | 27 to 47 |

The seeds vary more than most rows differ, so I built the simplest of the good ones. The last row was told when the surge ends, and only shows what a signal of deep overload could gain at most.
With the earlier offers, first attempts still timed out. My reading is that the offer was 0 while any request waited at the scheduler, so that a busy station passed on about one in 3 s.

These were not built:

| Option | Why not |
| --- | --- |
| A queue for the whole predicted wait | That wait is about 60 s after the surge. Clients give up on a request without a first byte after 12 s, and one that has begun must fail after 10 s without progress |
| A third stream in a lane | Two already keep both rings busy, so it adds no output, and tokens take 780 ms (calculated). The surge would take those seats too |
| A `Retry-After` of the predicted wait | That is 375 s during the surge (calculated). It would end the refusals by keeping the ordinary sessions away from free seats |

**The design.** A station remembers a digest of each request that it refused for lack of capacity (`station/admission/refusal_history.py`). The same request then follows its key's first attempts, in the queue and at the scheduler.
Tiers, keys' shares and resumes still come first, and the scheduler's decision by predicted wait is unchanged. A run without refusals has no retries.

`python -m benchmarks.surge_model` has the real queue and the real scheduler. With `--distinct-retries`, no retry is recognized. Simulated, with seeds 21, 22 and 23:

| | Retries not recognized | Retries last |
| --- | --- | --- |
| Last refusal after the surge (s) | 159, 157, 125 | 108, 79, 72 |
| Refusals from 20 s after the surge | 697, 654, 456 | 133, 146, 38 |
| Ordinary sessions refused at least once | 312, 304, 312 | 78, 77, 85 |
| First token p50 / p99 from a turn's first attempt (s) | 42 / 222, 41 / 240, 31 / 203 | 7.5 / 155, 7.0 / 190, 6.0 / 148 |
| Tokens/s in the surge | 687, 662, 662 | 665, 687, 657 |

With seeds 11, 12, 24 and 25, the last refusal came after 112, 66, 70 and 100 s. **None of the seven meets 60 s.** They are worse than the prototype's, and I did not find out whether that is more than the seeds.
The first 10 s probably cause the rest: the surge's requests are then first attempts too, and take the spare seats and those of some 50 ordinary sessions.

**The cost.** While an overload lasts, a refused request is rarely admitted: in the prototype, retries had 3 to 8% of the admissions instead of 63%. The output is the same, and fewer sessions share it. After 300 s, a retry counts as a first attempt once more.
A client that changes its prompt or its station is not recognized, and gains only on its own key's other clients. A station's workers do not share their digests.

**Not shown.** This had no run on real processes. One simulation of complete nodes, `strip` on bands with 40 sessions and a surge to 160, passed its verdict with no error for an admitted stream.
Its last refusal came 111 s after the surge, and 9 s before the run's end. A seat is freed only every 3 s there, so first attempts also time out, and the order gains little.

## Light load, and the seeds

With 50 sessions, `chat` had first tokens of 2.5 / 8.4 s and an ITL of 461 / 523 ms at p50 / p99 (690cdf8, seed 34, 97 requests, `time_scale` 1 on 16 cores).

Of the band seeds 0 to 999, 997 passed at e976117 (simulated). The other three raised [a false alarm of the stop check](bugs/stop-check-unstarted-chunk.md). All 1,000 pass at faf2f31, which has its fix.

## With repeated chunks and the shorter pass

At ff8a97f, on real processes at `time_scale` 2 on 16 cores, with the surge moved to 105 to 205 s of 245 (seed 71, one run, host-limited at 10 ms): the verdict passed, with 643 tokens/s and no wrong token.
ITL was 517 / 596 / 758 ms at p50 / p99 / p99.9, the longest gap 1.9 s, and first tokens 9.3 / 57 s. No admitted stream got an error. Refusals fell from 135 to 19 a second within 35 s of the surge's end, and had not stopped when the run did.
The whole workload, for 400 s before these changes, gave 645 tokens/s, 613 ms and 55 s, and its refusals outlasted the surge by over 80 s.
