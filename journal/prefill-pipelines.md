# Prefill on the whole fleet

## Problem

On fixed lanes a prompt runs on its lane's 16 boards, between that lane's tokens. First tokens took 10 s at p50 and 60 s at p99, while
a third of the fleet idled near the poles. A band's lane has four boards and no time for prompts, so bands cannot work without another answer.
A position costs about 0.9 board-seconds.

## The shape

| Option | Figures | Verdict |
| --- | --- | --- |
| Offload only the stateless work, and attend in the lane | The attention core of 3,000 tokens is 324 board-seconds (calculated) | Cannot serve long prompts |
| Context parallelism: each worker takes some positions through all of a ring's layers | 6 / 16 s at p50 / p99, in a fluid model that ignores missing quarters (estimate) | Not built. Every layer's rows go to all later workers, and each worker needs a second one for its missing quarter in every layer |
| **A pipeline of layers**, with one worker per layer, whose successor adds its missing quarter | Below | Built. A chunk makes one hop per layer, and a layer's rows stay on one board |

A pipeline has at most 32 boards at work, so a prompt gets one more for each 300 positions, up to four. They exchange rows, which is context
parallelism of a small degree.

## Measurements

Real processes, `lumara` with 400 sessions, from 100 to 160 s. That is the minute after the ramp, when the backlog of prompts is longest. Each row
adds to the one above, and is a single run on a host that also ran tests, so differences of a few seconds are noise.

| Change | First token p50 / p99, s | Refusals and errors | Prompts in flight |
| --- | --- | --- | --- |
| First version | 23.5 / 70 | Host saturated | |
| A replaced worker's plan goes only to the workers that it concerns, and third members are priced by the prefill backlog | 18 / 59 | | |
| The [step loan](step-loop.md) | 17.6 / 48 | 20 `generation_stalled` | 60 to 98 |
| Workers are chosen by their whole backlog, and lanes that will soon decode are avoided | 13.6 / 47 | 67 `overloaded`, 11 `generation_stalled` | 45 to 73 |
| An operation yields for at most 1 s (and satellites at niceness 12 under other load) | 17.1 / 56 | 12 `overloaded` | 43 to 77 |
| Four times the price of a third member, and a backlog limit of 30 s instead of 15 | 12.3 / 44 | None | 30 to 60 |
| The yield follows the prompt's length, not the time to its deadline | 11.9 / 49 | None | 31 to 71 |
| Chunks of up to 6 positions instead of 4, reached by shorter prompts, on a nearly idle host | 13.5 / 51 | None | 31 to 71 |

The larger chunks, with loans during a route change, cut CPU per token from 44.4 to 42.8 ms. With 20 sessions the simulator gives 5.4 s at p50, and with a light load that is the pipeline's own latency.

Wrong guesses:

- I sent each new plan to all of a prompt's workers. Lanes slide onto workers all the time, so a prompt has 3 to 20 plans. CPU per token fell by a
  fifth in the run that stopped this.
- I first capped the backlog that a worker counts at the new prompt's own length, reasoning that a prompt shares a board and does not
  queue. Short prompts then saw no difference between near boards, and the polar ones stayed 30 to 45% busy.

## The order on a board

Earliest deadline first starved long prompts. One starved layer stops the whole pipeline, the station sees no progress for 5 s, and
its restart discards the chunks in flight: 178 restarts in one run. Now operations run in the order of their submission, and those of a
prompt with a far deadline yield for up to 1 s. The next two runs had 27 and 11, and no stream ended.

A prompt has one operation ready per layer, so this order is a round robin in which a long prompt skips rounds. While the yield shrank as
the deadline came near, every long prompt soon had none. Fixing it when the prompt arrives took prompts of under 30 positions from 7.1 to 6.1 s,
and those of over 200 from 26 to 31 s.

The full run then had 37 restarts and 5 errors. Only every fourth layer reported its progress, and with a yield of 1 s at each
worker, a long prompt's first chunk can need 5 s for four layers. Repeated work is no progress, so an error soon followed such a restart. Now every
layer reports its first chunk. The next full run had 26 restarts of a prefill and 2 errors, so that was at most a part of the cause.

## Why it misses the goal

First tokens are slower than on fixed lanes, against a goal of 4 / 15 s. After the ramp the fleet is 71 to 74% busy, so about 280 boards idle while 50 prompts
wait. A pipeline runs at the rate of its slowest worker, a prompt has 30 to 75 workers, and the scheduler only predicts their idle time. Almost every prompt
has one that shares its board with a lane or with several other prompts. Prompts in flight also hold their seats, so their lanes idle too.

Not tried: workers that report their queues, a chunk that picks the idlest holder of its next layer as it goes, and a seat that is taken only
when the prefill ends. I would try them in that order.

## A timetable, shortest first

Real processes, `chat` at T = 0 for 200 s (the first two rows 170 s), on 7 to 10 hosts of 8 cores. Each is a single run with 1.3 to 4.2 cores of steal
where that was recorded, and none had a wrong token. Other parts changed between the rows, so the ITL is not the gain of prefill alone.

| Version | ITL p50 / p99, ms | First token p50 / p99, s | On time | Refusals and errors | p99 lateness, ms |
| --- | --- | --- | --- | --- | --- |
| e962347 | 536 / 660 | 13.5 / 56 | 78% | | 11 |
| A timetable in arrival order, and slides that push a neighbor | 535 / 595 | 13.4 / 55 | 66% | 38 | 6 |
| With a corrected count of idle boards | 540 / 1,062 | 17.7 / 86 | 69% | 2 | 72 |
| With a free seat's share cubed | 554 / 2,108 | 41 / 97 | 17% | 343 | 344 |
| Shortest first, one operation per task, a yield of 2.5 s, replacement at 1.4 times the speed | 556 / 1,984 | 26 / 99 | 18% | 394 | 392 |
| Replacement at 2.5 times, and 100 positions per pipeline | 536 / 601 | 9.6 / 86 | 95% | 0 | 7 |
| The same with a yield of 0.4 s | 536 / 617 | 12.5 / 88 | 75% | 2 | 9 |
| That with 200 positions and three times the displacement cost | 535 / 1,016 | 14.3 / 82 | 72% | 6 | 51 |
| A yield of 2.5 s, replay for lost workers, seven pieces, 200 positions | 522 / 578 | 9.3 / 73 | 95% | 0 | 4 |
| The same with 100 positions | 521 / 579 | 8.8 / 67 | 99% | 2 | 3 |
| With 200, a free seat's full share, three times the displacement cost, etcd and 8 hosts | 524 / 1,352 | 11.3 / 81 | 91% | 5 | 98 |

The rows with a lateness above 50 ms say little about their settings. They do show that a late host multiplies the tail.

- Arrival order was a wrong guess: a prompt of 9 positions took 8 s, and its workers were replaced 64 times.
- In the simulator, a snapshot often cut off some polar satellites, and each prompt with a worker there started again. Hence the replay.
- After a replacement, two pipelines could wait for each other's rows until the timeout. A chunk's new worker now makes its rows again.
- A full lane's board counted as 2% free, which kept the small stop for a ring's last quarter on it for up to 19 s.

The fix of that last cause, the repeated plan, and 150 positions per pipeline came after these runs.

## Priorities that were lost

A full run on one host (a321694) had first tokens of 11 / 84 s, 93% on time, 15 restarts of a prefill and 3 errors. I then followed each prompt's critical path
through the simulator's board operations. A prompt of 7 positions waited 3.6 s behind longer ones, and the boards were hardly ever held by a lane. Three causes:

- A worker derived the yield from the deadline when it joined. For a replacement the deadline had passed, so long prompts got the highest priority. The plan now carries the slack.
- With several pipelines a layer is three operations, and each yielded again. A chunk now keeps its priority on a worker, and a slow layer reports its progress.
- At the last layer a chunk only made its rows and ended. After a replacement those rows could follow a gap, where no copy reads them, and the job stalled
  with nothing left to do. The chunk now waits for the earlier rows, as at every other layer, and the special report for that layer is gone.

With the first two, a run of 200 s had 8.6 / 61 s and 100% on time.

The constants matter little. Simulated with 170 sessions that start within 35 s, about 125 prompts each:

| Option | First token p50 / p99, s |
| --- | --- |
| As it is | 6.6 / 38 |
| 16 chunks per position of a chunk, instead of 6 | 6.5 / 41 |
| 60 positions per pipeline, instead of 150 | 6.8 / 40 |
| A quarter of the frame cost, and four times the displacement cost | 7.1 / 39 |

Even there, with 800 idle boards, a prompt takes 1.3 to 2 times its pipeline's calculated time. `chat` also asks for about 400 positions per second at the end of its ramp,
twice its steady rate and about all that the idle boards can do, and that backlog is still there when the measurement starts.

## Repeated work in a long run

`chat` on c3f41a6 was stopped after 2,200 s. It had no refusal for 1,100 s, and then about 1,100 `overloaded`, while prompts of 1,200 to 2,000 tokens took 250 to 370 s.
The 475 boards outside the lanes were 67% busy, where the completed prompts explain about half of that.

A worker recognized a duplicate chunk only if it had seen that chunk itself, and a long prompt replaces most of its workers. Whenever link failures cut off any present or former worker,
the resent chunks were therefore computed again through all the replaced layers. The plan now names the position that every layer had finished, and a worker drops earlier
chunks unless a lost layer needs them. In a run of 170 s with 15% of the links cut, workers then computed 1.5% more positions than the completed prompts needed. I did not count that before the change.
