# What a prompt waits for inside its pipeline

## The problem

A typical prefill of the main job took 3.2 s, of which 1.5 s was stop time. [Nobody had measured](time-breakdown.md) the rest. The aim was a first token of 3.3 / 14 s at p50 / p99, from about 3.9 / 18.

## The critical path

A temporary trace logged each chunk's arrival and end at each stop, and each copy. We walked back from a prompt's last operation, to whichever came later: its chunk's arrival, or the end of the stop's previous chunk.

**Measured on real processes**: `lumara`, `chat`, seed 42, 220 s at `time_scale` 2, one run each, about 330 prompts. Both are 2c71000, the second with the changes below. *Typical* is the mean from the 35th to the 65th percentile.

| Seconds | Typical, before | After | Slowest 15%, before | After |
| --- | --- | --- | --- | --- |
| Stop time | 1.39 | 1.44 | 4.89 | 5.49 |
| Hops, up to 80 ms each | 1.03 | 0.88 | 1.16 | 1.03 |
| Hops beyond that: lost frames, chunks and stops | 0.14 | 0.07 | 0.77 | 0.50 |
| Other prompts' chunks on a later board | 0.29 | 0.11 | 1.46 | 1.67 |
| The entrance | 0.08 | 0.09 | 0.84 | 0.64 |
| The history's copy | 0.14 | 0.18 | 0.19 | 0.14 |
| A moved owner's copy | 0.04 | 0.05 | 0.14 | 0.16 |
| The plan's way up, and the last report's way down | 0.13 | 0.13 | 0.13 | 0.16 |
| **Prefill** | **3.26** | **2.98** | **9.81** | **10.03** |

| | Before | After |
| --- | --- | --- |
| First token p50 / p90 / p99, s | 3.86 / 7.7 / 18.0 | 3.53 / 8.0 / 17.3 |
| ITL p99 / p99.9, ms | 569 / 683 | 566 / 747 |
| Stop operations, and frames, per s | 9,950 and 146,500 | 9,460 and 143,700 |
| CPU per token, ms | 27.0 | **32.1** |

**The CPU is not explained.** Both runs wrote the trace, and shared the host's caches and disk with other work. The satellites' CPU was already 16% higher at the end of the start, before any prompt.
Only the second copy of a chunk has a mechanism that could cost CPU. We ran two clusters of `strip` at the same time, with links just above and below the rate at which chunks are repeated, and 135 stop operations per token instead of 16.
Their satellites used 49.8 against 45.2 ms per token, and 49.4 against 45.9 with another seed (all host-limited). The repeating cluster also had more operations and relays. If the copy caused all of that, it costs the main job 0.6 ms (calculated).

- **Hops are the largest term, and shifts the smallest.** A hop takes 15 ms on average, because over half of the spares are near the poles, where a ring's next satellite is 9 to 20 ms away.
- **A pipeline never catches up.** Its stops all run at the entrance's rate, so a delay of one chunk stays with every later one, of any prompt, until the entrance is idle.
- **A history stalls its prompt for 0.29 s,** and 43% of the prompts have one. That is mostly one round trip to the rows, for the first three layers.
- **After the last rows,** the first token takes 0.42 s, and 0.15 s at p10. The difference is the wait for [the lane's phase](first-pass.md).

## The changes, one at a time

**Simulated** in a scratch model of every chunk's operations on 4.5 fixed pipelines, with 7,000 prompts per row. Each row adds to the previous one.

| Change | First token p50 / p90 / p99, s |
| --- | --- |
| None | 3.69 / 7.1 / 19.7 |
| Chunks are sent twice (30b4d3b) | 3.54 / 6.8 / 19.0 |
| A job's first chunk has one position (0a7b838) | 3.48 / 6.8 / 18.8 |
| The yield counts the transit of large chunks (0a7b838) | 3.39 / 7.1 / 18.9 |
| The choice counts real hops, and half of the distance from the rows (08e87b7) | 3.37 / 7.0 / 18.9 |
| A delay to a slow prompt counts several times (08e87b7) | 3.40 / 7.4 / 16.7 |

- **Lost frames.** A prompt of 38 positions is 9,000 frames, so it lost one, and a lazy frame is repaired after 130 ms. The second copy takes 0.2 ms of a link and no datagram.
- **Large chunks.** A chunk of two positions crosses the pipeline 0.9 s more slowly, and so did every prompt behind it. A long prompt's first chunk and its last ones had the lowest yields, so nothing overtook them.
- **The tail.** We first weighted the delay to every other prompt. Under a backlog all prompts are slow, so another key's short prompt ignored its own wait, and `test_fair_prefill.py` failed.
  Only the slowest prompt of the same key now counts. A workload with many keys gets no such gain.

The trace also showed two faults after the loss of a stop, which a snapshot cuts off about every 25 s (calculated):

| Symptom | Cause | Fix |
| --- | --- | --- |
| 22 positions took 12 s | A lost layer preceded all other prompts until its own prompt's end | It does so only for its repeated chunks (19004a1) |
| A prompt stood still for 6 s | The stop had also been relaying its chunks. The silence began only once the later layers had drained | The plan after a loss starts the comparison of sent chunks (9b420b3) |

The new choice of a pipeline also exposed an older race, in `test_rows_that_return_during_their_rebuild_are_used`. A copy from paused holders timed out 0.4 s after their return.
They no longer counted as lost then, so nothing tried them again, and the stream stalled behind its rebuild. The station now remembers the loss while the copy runs.

## Options that were not adopted

In the same model. Each is compared with its own baseline.

| Option | Result | Verdict |
| --- | --- | --- |
| Chunks of one position up to 200, instead of 100 | p90 falls by 0.55 s, and p50 and p99 stay | 16% more operations |
| That, with three full pipelines and three of half the depth | The same, for 5% more operations | The next step for p90. It was not tried with the real layout |
| Chunks of one position always | 0.16 / 0.8 / 0.7 s less, before the changes | 47% more operations |
| The entrance waits for the history's round trip | No change | No |
| The choice knows each prompt's exact progress | p50 rises by 0.1 s, and p99 falls by 0.8 | No |
| The choice prefers an entrance near the rows | No change | No |
| Half a pipeline more | 0.08 / 0.4 / 1.1 s less | Depends on the lanes |

## A layout by simulated annealing

740070d replaced the serpentine and its dynamic program by a search over any order of the spares, and 9882469 removed it. On a frozen set of spares it cut a pipeline's hops from 0.83 to 0.62 s, which was the reason to build it.

**Simulated** with the real scheduler, the fluid model's lanes and every chunk's operations, for 360 s. The first two rows are means of three seeds.

| Layout | A prompt's hops, s | Pipelines | Moved stops times prompts, per s | Scheduler, ms per s | First token p50 / mean, s |
| --- | --- | --- | --- | --- | --- |
| The dynamic program | 0.88 | 4.50 | 42 | 16 | 3.73 / 4.56 |
| Annealing, and all prompts follow | 0.81 | 4.65 | 67 | 65 | 3.69 / 4.51 |
| A running prompt keeps its order unless the new one saves 0.15 s (seed 0) | 0.85 | 4.45 | 59 | 77 | 3.75 / 4.51 |
| It always keeps its order (seed 0, slower copies) | 1.03 | 4.62 | 34 | 42 | 4.30 / 5.29, against 4.05 / 4.82 |

**The order decays faster than a prompt runs.** Lanes take 9 spares per second, half of them at the snapshots, and each replacement adds about 30 ms (estimated). The more spares are stops, the further away the replacement is.
A spare of under 40 s is taken at 0.04 to 0.08 per s, and one of over 60 s at 0.004. Keeping the old spares together in three pipelines was not tried. Strips of 8, 11 or 33 columns and no reserve changed nothing.

## What separates the result from the aim

Without any other prompt, a typical first token takes about 3.2 s: 1.4 of stops, 0.9 of hops, 0.2 for the history, and 0.7 before and after the pipeline. The prompt at p99 has 550 positions, and takes 11.5 s alone (calculated).

Both need a second path per layer. Two boards that each compute whole layers for alternate positions, and exchange K and V, would halve the hops of the critical path: 0.45 s (calculated). Four would give a long prompt
on an idle fleet twice the speed. A third stop per layer gives it only 12%, because the attention stop remains. That needs two owners per layer in the plan, the loan and the recovery, and was not built.
[Four stops per layer](standing-pipelines.md#four-stops-per-layer-for-a-long-backlog) were built instead.
