# Standing prefill pipelines

## The problem

With the [timetable](prefill-pipelines.md), a first token on `lumara` took 8.2 s at p50 and 55 s at p99, against a floor of 1.4 and 3.2 s, while the spares were half idle
([measured on real processes](time-breakdown.md)). Each prompt had its own workers, shared them with other prompts, and ran as slowly as the slowest of them.

The design came from a separate model of the fleet, which compared gangs, dataflow schemes and pipelines. Pipelines that stand, with two boards per layer, won there.
This file is about the satellites' and the station's side: the stops, the entrance, moves and recovery.

With these stops and the second layout, but before any change of the copy to the lane or of the first pass, the main job gave (measured on real processes, one run of each):

| Wait, s | Timetable: p50 / p90 / p99 | Standing pipelines |
| --- | --- | --- |
| Prefill | 6.4 / 23.6 / 52 | 3.0 / 5.9 / 12.4 |
| First token | 8.2 / 25.7 / 55 | 4.8 / 8.1 / 14.8 |

The second run had `time_scale` 2, `spare_price` 5 and only 287 requests after its warm-up, so the two are not a controlled comparison. A run before it was void, because the hypervisor took 12 cores.

## Two stops per layer

A position costs 27.7 ms per layer (calculated). K and V take 9.2 ms and need no rows, Q and the output projection take 9.2 ms, and each quarter of the experts 2.3 ms.
So one stop makes K and V and adds two quarters of the previous layer, and the other attends and computes two quarters. Each takes 13.9 ms.

- The core adds 2.25 µs per row to the attention stop. From about position 1,000, that stop keeps only one quarter. This balances the stops without moving query heads,
  which gained 0.03 s in the model, and was not built.
- K and V travel with the chunk, and are charged at full size. The owner stores them on arrival. A lost owner is therefore rebuilt from its predecessor's kept chunks with no board time.
- A chunk's size is fixed for its job. Duplicates are recognized by position, so an entrance that replaces a lost one must cut the same chunks. A host that becomes late
  during a prompt can therefore only slow the entrance. The next job gets chunks of twice the size.

One prompt on an idle `lumara`, first token in seconds (simulated, one run each). The new version had the first layout, and still the old copy to the lane and first pass.

| Prompt | 6d5362c | Two stops |
| --- | --- | --- |
| 30 tokens | 3.5 | 2.6 |
| 90 | 7.2 | 3.6 |
| 140 | 9.5 | 5.4 |
| 600 | 16.3 | 12.8 |
| 2,000 | 25.9 | **36.1** |
| 7,000 | Not run | 154 |
| 30 after 600 cached | 4.1 | 3.5 |
| 30 after 2,000 cached | 9.1 | **10.6** |

A long prompt on an idle fleet is slower, because it had four pipelines of 32 boards and now has one of 64. It later got [more stops](#four-stops-per-layer-for-a-long-backlog).
The last row is the copy of 1 GB of rows from four satellites, to the stops and to the lane. No order of the copies fixes that.

## Four stops per layer for a long backlog

One pipeline computed about 65 positions per second, however idle the fleet was. The options, for 2,000 positions (calculated, without about 4 s of transit):

| Option | Stop times, s | Verdict |
| --- | --- | --- |
| Two stops | 31 | |
| A third stop for three quarters | 27.5 | The attention stop remains the slowest |
| Stops without rows alternate between boards | 23 | The same limit, and a worker per chunk in every plan |
| Four stops: K and V, Q and the core, the output projection with some quarters, the other quarters | 18.4 | **Chosen.** The pipeline stays a chain, so moves, loans and recovery needed no new rule |
| Two owners per layer that alternate chunks | 15.5 | Needs an exchange of rows, and two paths in the plan, the loan and the recovery |
| Two jobs, of which the second trails | 31 | The second half can attend only once the first has passed. Interleaved blocks are the previous option |

The output projection became a task of its own. Pipelines of one or two stops per layer keep it on the owner, with the same charges.
A pipeline deepens if three others are idle and that saves 2 s, which takes about 700 positions on `lumara` (estimated). It returns to two stops when its backlog ends or no other is idle.

| Simulated | Two stops | Up to four |
| --- | --- | --- |
| First token of 2,000 tokens on an idle `lumara`, seeds 301 to 303, s | 33.8, 33.9, 33.7 | 21.9, 22.1, 25.1 |
| The main job in `scheduler_model`, seed 311, 100 to 200 s: first token p50 / p90 / p99, s | 2.8 / 6.0 / 11.7 | 2.8 / 5.0 / 11.3 |
| The same, 200 to 300 s | 2.8 / 5.2 / 11.0 | 2.8 / 4.8 / 9.4 |

- The main job changed a depth 3 times in that run, so its differences are noise. It gains nothing, because its pipelines are rarely idle.
- On real processes, the 2,000 tokens took 22.1 s (seed 305, one host-limited run). The main job and `--sessions 50` were not measured there with this change.
- The ordinary fault seeds have few long prompts. We ran 16 seeds with two sessions, prompts of about 500 tokens and 10 planes. Ten lost a stop of a deep pipeline, 40 times in all, and none failed.
- Head outputs travel in the size of a hidden state. A model whose queries are wider than that, such as Qwen3-30B-A3B, gets at most three stops.
- From about position 2,000, the core makes the attention stop the slowest again.

**Independent review of 4ca54a87 against the physics** (read, not run): no violation found. The query and output projections are charged 2h² each, on the board that holds the block and runs the task.
Head outputs travel as a further 8 KiB per position. The simulator's check derives both by itself, and tests show that it catches a short charge of either projection and uncharged head outputs.

## The entrance

The first stop admits one chunk per stop time, and only when its previous one has left the board. Its order has four rules:

1. A prompt without a chunk for 1.5 s goes first. The station repeats a plan after 2 s of silence, so a longer interval would look like a loss. A heartbeat from the entrance
   was rejected, because it would hide a chunk that is lost later in the pipeline. Ten waiting prompts with chunks of 2 take 19% of the pipeline in this way (calculated).
2. The lowest tier.
3. Weighted fair queueing between keys, with each key's next prompt as the packet. Short prompts then go first even if every user has a key.
   The length counts only up to 128 positions, or a key with one long prompt would get nothing and then everything.
4. Within a key, resumes, and then the least arrival + 0.1 s per unstarted position.

The entrance stamps each chunk with a *yield* of up to 2.5 s, which grows with the remaining work of its prompt and its key. A later board runs the least submission time + yield.
That is nearly shortest-remaining-first, needs no common clock, and cannot starve a chunk.

## Moves

A moved stop sends its waiting chunks on, and the entrance sends its unstarted positions as one message. A new owner copies the rows at once. If the old owner got more rows
after that request, the new one asks again after 20 ms, and then at intervals that double.

**Both stops of a layer can move to the other kind of satellite.** A chunk between them then needs a quarter that the new second stop lacks. Forbidding such moves would
constrain the layout. The chunk instead returns to the new attention stop, which is of the opposite kind and so holds that quarter.

**One chain for a changed plan was the first bottleneck.** A plan visited its receivers in turn, as it had before. But a layout update moved 20 to 48 of the 96 tasks, and the chain
went back and forth between old and new satellites. In one traced move it reached the third layer after 0.8 s, and the thirteenth after about 3 s. Each moved stop now gets its own message.

A third of `lumara` with 133 sessions, seeds 1 and 2, the 163 prompts from 100 to 185 s (simulated, seconds). This fleet has one or two pipelines and is often saturated, so its tail is noisy.

| Version | First token p50 / p90 / p99 | Transit of the first chunk, p50 | Of the last chunk, p50 / p90 |
| --- | --- | --- | --- |
| One chain | 6.6 / 19.7 / 61 | 1.8 | 3.5 / 13.2 |
| A message for each moved stop | 5.6 / 17.3 / 37 | 1.7 | 3.0 / 10.3 |
| Also a layout that rarely shifts a busy pipeline (160 prompts) | 6.8 / 17.0 / 44 | Not traced | Not traced |

The opening plan is still one chain. It takes 0.76 s there, so it stays ahead of the first chunk, and it starts the history's copies in layer order. A layer's copy took 0.18 s at p50 and 0.7 s at p99,
and the first chunk waited 0.06 s for copies on average. Other plans for all workers travel in chains of 8.

## What still waits

[A trace on real processes](prefill-latency.md) followed this section, and changed the yield.

We expected stalls at moves, and planned to copy a moved owner's rows before the switch. A trace of every chunk showed otherwise. With direct plans, we found under 20 s in which a
board had chunks and did not compute them, in 13,000 s of work (simulated; it counts gaps of over 0.15 s). Lost chunks were as rare: 1 job of 326 needed one sent again. Neither got more code.

Chunks wait inside a pipeline where the prompts of two pipelines share a board, as when one closes. Up to 16 s of work queued at one stop. The entrance admits at the rate of that stop,
so such a queue drains only when the entrance is idle, and the scheduler saw an empty pipeline meanwhile.

| Option | Result | Verdict |
| --- | --- | --- |
| The yield falls to 0 at the prompt's deadline | First token 7.9 / 18 / 26 s instead of 7.3 / 29 / 39, on only 40 prompts, with a layout that was faulty (simulated) | Not adopted: it trades the median for the tail, and the sample proves neither |
| The minimum share takes at most every second chunk | Not built | Under overload it takes most of a pipeline: 27 waiting prompts fill one of 32 boards (calculated). A limit would favor short prompts, and weaken the progress guarantee |
| A window of chunks in flight, with acknowledgements from the last stop | Not built | It would move that queue to the entrance, where deadlines and weights are exact, but adds no capacity. It is the next step for fleets with few spares |

## Recovery

- **Silence** now means that the first unfinished chunk has no report. Before, the reports of earlier layers hid a lost chunk until the whole prompt had passed them. A chunk is now sent again within about 3 s.
- **Chunks renew no lease.** Workers whose `CloseRun` was lost kept each other alive until the prompt's end.
- **A layer counted as lost until the prompt's last chunk.** The loss of any earlier stop then computed all finished chunks again. The plan now says how many rows each layer's surviving holders have reported.
- **A repeated plan made workers repeat their last position,** even one that they had never reported. That postponed the progress timeout of a stalled prompt to 10.6 s. They now repeat only a finished layer.

With 4 layers and 8 stops, a 200-token prompt takes about 3.7 s. We killed each stop 0.05, 1 and 2 s after the job's start (simulated, 48 cases). The prompt took at most 6.3 s if the stop stayed dead,
and 7.7 s if it restarted before anyone noticed. No case needed a second job.
