# Lane length, shape and decode mode

All token times here are **calculated** by the planner's own model (`placement/lane_shape.py`) with the stand-in's
activation counts, 5% of links down and 0.32 streams per satellite. Planner run times are **measured** CPU time on
a busy 32-core host. `--set service.stage_count=N` and `--set service.decode_mode=MODE` select any row for a real run.

## Problem

No one lane suits every board. Sharding a step over a pair trades half of its compute for a link delay of about
2.5 ms. That pays when attention takes 19 ms and not when it takes 3 ms. Short stages limit the damage of a down
pair link, which makes the stage run alone, but each stage adds a hop of 4.5 ms and a long lane is more often in a
polar zone. A short lane also has too few boards to prefill on time.

## Options

Median / p99 in ms under load, for bands of two columns. "Prefill" is the time for 1,024 tokens over their allowance.

| `lumara`, stages | Sharded | Prefill | Alternate |
| --- | --- | --- | --- |
| 4 | 590 / 841 | 1.53 | 966 / 1,041 |
| 6 | 599 / 795 | 1.38 | 975 / 1,029 |
| **8** | **637 / 787** | 0.84 | 986 / 1,039 |
| 10 | 638 / 774 | 0.69 | 996 / 1,043 |
| 12 | 670 / 804 | 0.53 | 1,006 / 1,053 |
| 16 | 724 / 823 (four columns: 721 / 804) | 0.31 | 1,029 / 1,074 |

| `lumara-fast`, stages | Alternate | Prefill | Sharded |
| --- | --- | --- | --- |
| 3 | 160 / 185 | 0.84 | 184 / 235 |
| **4** | **162 / 183** | 0.61 | 186 / 232 |
| 6 | 171 / 190 | 0.47 | 196 / 236 |
| 8 | 182 / 203 | 0.47 | 208 / 247 |

| `lumara-small-memory`, stages | Sharded | Sharded, four columns | Alternate |
| --- | --- | --- | --- |
| **34** | **954 / 1,104** | 952 / 1,193 | 1,216 / 1,329 |
| 48 | 1,011 / 1,081 | 1,041 / 1,195 | 1,239 / 1,330 |
| 66 | 1,015 / 1,081 | 1,094 / 1,202 | 1,284 / 1,341 |

## Decisions

- **Ties go to equal rectangles.** Ten stages score 1.7% better than eight on `lumara`, because eight cannot balance
  the head (the longest stage takes 79 ms, against a mean of 71). But five rows do not divide 32 slots, and the model
  samples only four lanes, so it can miss the bent lanes at the serpentine's turns. The first tie rule, "shortest lane
  within 3%", chose three stages on `lumara-fast`, with a worse p99 and less prefill headroom than four.
- **No candidate above 32 stages, unless memory requires it.** With 48 or more stages on `lumara-small-memory`,
  attention and experts get separate pairs and both members hold all experts. The model rates that 2% better at p99
  and 6% worse at the median. It leaves 10 or fewer lanes instead of 15, and up to twice the hops per token, and the
  model charges for neither host CPU nor the streams that one failure affects.
- **Two columns beat a square on long lanes** (1,104 against 1,193 ms), which was a wrong guess: the square is in a
  polar zone less often. The likely cause is that a hop between columns uses cross-plane links, which are off there.

## What failed

- The first timing model kept a pair with split experts exchanging over the detour while its link was down, and
  counted that wait as stage occupancy. One such stage then throttled the lane (p99 1,705 ms sharded, 1,291 ms
  alternate), so the planner chose alternate. The executor does neither: a member computes alone, dispatches the
  partner's experts, and serves other passes while it waits. With that modeled, sharded wins.
- Evaluating every stage count took 4.2 s on `lumara`. Stopping after two longer lanes without an improvement, and
  sharing one path search among the targets of a source, took it to 0.6 to 0.8 s.
- At 10,000 satellites (100 x 100) planning took 8.0 s, of which 7 s were path searches. A search for a satellite
  that failures have cut off visits the whole shell. Skipping targets with no link at all gained little (7.7 s),
  probably because polar failures cut off runs of several satellites. Stopping each search after 1,200 satellites
  took it to 3.2 to 4.2 s.

## Baselines

One stream, median over lanes and 24 orbit times, scheduled links only, in ms:

| | `mesh` | `pipeline` | `spacemoe` | `random` |
| --- | --- | --- | --- | --- |
| `lumara` | 607 | 966 | 1,597 | 7,450 |
| `lumara-fast` | 161 | 161 | 935 | 6,786 |
| `lumara-small-memory` | 898 | 1,181 | 1,603 | 7,796 |

With 32 layers on 32 slots, a `spacemoe` subnet is one slot wide. Its eight experts lie up to five planes from the
gateway, and the subnets in a polar zone reach them only over detours. Its experts also reply to their own gateway,
where the paper sends the outputs on to the next one.

## The planner's method

1. For each stage count, a dynamic program balances the stages' times, head included.
2. Pairs are listed in a serpentine through one to four columns, and the list is cut into lanes, each a short closed chain.
3. Each shape is evaluated at 48 orbit times with drawn link failures, 0.32 streams per satellite and up to a third of the lanes drained. The score is the p99 token time,
   raised if a prompt of half the context limit would miss its allowance. Within 3% of the best, equal rectangles win, and then the shortest lane.
4. The chunk size is the smallest, up to 32, that prefills 300 tokens within 10% of the best time.
5. Every second unused satellite next to a stage that splits its experts holds replicas, and the others stay empty for repairs. A single lane has no backup hosts, so it
   takes unused satellites until every expert has two hosts. A shell of one plane has no pairs, and so no standbys.

| Scenario | Lanes | Stages | Decode mode | Chunk size | One stream, calculated |
| --- | --- | --- | --- | --- | --- |
| `lumara` with fixed lanes | 64 | 8 | sharded | 1 | 607 ms |
| `lumara-fast` | 128 | 4 | alternate | 32 | 161 ms |
| `lumara-small-memory` | 15 | 34 | sharded | 1 | 877 ms |

In a repair, a satellite that is in use counts as farther away by half a stage's time. If none has room, the stage continues with one member. The forecast does not know that a repair has put two lanes on one board.
Experts move through interim hosts only if the gain repays that detour within 30 minutes, in as many layers as slow the lane by 5%, and in two lanes at a time.
