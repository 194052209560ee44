# Live rollout

Changing the model meant a restart, which preloads every satellite from the launcher. A real fleet gets its weights through ground links, and
a satellite of `lumara` holds 2,964 of its 3,000 MB, so it cannot stage a second model.

## What switches

| Option | Verdict |
| --- | --- |
| Blocks keyed by model, so that a satellite can hold parts of two | Not built. There is no room, and every block lookup of a pass would take a second key |
| One model per satellite, one band or lane at a time | Built. A satellite checks the model when a run opens, and drops all runs and rows when it switches. A pass checks nothing new |
| Any shape or tokenizer | Not built. Plans, cost tables, compiled kernels and the API's parser all derive from them, so each node would need two of everything |

Fixed lanes can share a satellite after a repair. They switch together. Repairs paused during a rollout, because one could join lanes of two models, until [bug 406](bugs/406-rollout-hangs.md).

The record holds only the operator's intent. `complete` is derived from the lane records, so no node has to write it, and a cancellation is the same
procedure with the other model as its target.

## Getting the blocks up

With the existing sources, the first band has no holder, and its 66 satellites would each ask a station: 196 GB through 200 Mbit/s links (calculated).
Now a switching satellite with a lower id counts as a holder, and is asked again until it has the block. The order of ids excludes cycles. As a ring
neighbor is nearer than the next band, later bands also pass their blocks along their own, idle links.

Simulated on the whole of `lumara`, without streams and with 5% of links down:

| | Time in `switching` | Uplinked in total |
| --- | --- | --- |
| First band | about 185 s | 6.75 GB, for a model of 6.74 GB |
| Second and third band | about 120 and 140 s | 6.75 GB |

One satellite alone needs 60 s at its paced rate. The rest is the chain: each of 33 satellites starts a block only when its neighbor has verified it.
On real processes (33 planes of 12, 1,000 Mbit/s ground links) the first band also uplinked 6.75 GB.

## Which model a new stream gets

Sending every new stream to the new model would put the whole load on its first band. Keeping them on the old one would leave its last band with
the whole load. So stations exchange their counts, and choose the model with fewer streams per lane, not counting the lane that closes next. The controller
waits for that balance. The last lane cannot move its streams, and waits for the longest one.

Wrong guess: that emptying takes a few seconds, as the moves do. It takes 35 to 60 s under `chat`, because a prompt's finished rows stay on their
workers until its prefill ends, and most long prompts have some worker in any band.

## Moving streams, or letting them end

Simulated under `chat` on the first 9 planes of `lumara` (16 bands of 18 satellites, 109 sessions, one seed), for the 40 s after a band closes.
Each run started with the given number of bands already switched. A long gap is over 650 ms, and a window has about 5,700 gaps.

| Bands switched | Move at once: p99 ITL, long gaps | No move in the window |
| --- | --- | --- |
| No rollout | 588 ms, 52 | |
| 0 | 1,064 ms, 120 | 566 ms, 36 |
| 1 | 886 ms, 103 | 574 ms, 48 |
| 8 | 917 ms, 104 | 586 ms, 49 |
| 13 | 1,050 ms, 125 | Not run |
| 14 (26 s) | 1,270 ms, 121 | Not run |

A band has about 7 streams there, so each move costs about ten long gaps, probably in the lanes that shift for it. Never moving would make each band wait
for its longest stream, several minutes. The delay is 90 s, which is calculated to keep a rollout of `lumara` within an orbit: about 2,100 s of
switching, 1,500 s of emptying, and up to 1,100 s for the last stream.

The runs with 13 and 14 bands had 2 and 1 refusals, and the latter a stall. They already had more long gaps before their band closed. On 9 planes a whole band
can be over a pole, which a model with one or two bands cannot avoid. A ring of 33 planes always has usable links.

## Checks

`python -m audit run small --deploy` passed on real processes with fixed lanes and with bands (10 sessions, smaller charged dimensions). Its rollout
spans the fault schedule, the kill of the launcher and the restart.

## A rollout under the main job

`orbitmesh bench lumara --workload chat --duration 4400 --seed 94 --deploy DIR` at 69104b82, on **real processes** with 20 cores of a busy machine. It was host-limited, with a p99 lateness of 94 ms.
All 2,218,224 tokens equaled their model's reference, and promises 1 to 4 held over 15 epochs. **[The verdict failed](bugs/rollout-under-full-load.md),** and the run ended while the fifteenth of 16 bands switched.

| Until, s | 800 | 1,600 | 2,400 | 3,200 | 4,000 | 4,380 |
| --- | --- | --- | --- | --- | --- | --- |
| Refusals so far | 14 | 905 | 2,119 | 3,118 | 6,799 | 7,415 |
| Tokens/s since the previous column | 551 | 531 | 510 | 522 | 408 | 505 |

The ITL was 532 / 879 ms at p50 / p99, against 526 / 697 in 2,400 s of `chat` without a rollout on the same machine. First tokens took 9.0 / 102 s, against 4.9 / 33.
Each of the first bands took about 105 s to empty and 150 s to switch. The fourteenth took 310 s to switch, and the fifteenth 240 s to empty. My estimate of 4,300 s for the whole rollout was therefore too low.

## Still open

- No rollout under `chat` has been measured to its end. An attempt on 33 planes of 12 with 133 sessions was host-limited, with
  a p99 lateness of 130 ms on a shared machine, and had 38 refusals. The transfers added up to about 5 cores there.
- The prefill backlog that stops admission is that of the whole fleet, and not of each model.

## Order and sources

Lanes that cannot serve switch first, so that the old model's last lane works. A lane closes only after another serving lane's satellites have reported within 5 s, and an
emptying lane reopens if the others stop serving. A holder that fails, or lacks a block for 60 s, is replaced, which can cause a second uplink (`uplinked_bytes` of a station).

The state directory remembers each lane's model, so a new or rolled-back store gets the newest record of any host. A copy in `models/` with a wrong SHA-256 is loaded from its source again.
A start with other options overwrites the satellites' weights once the store has answered. If it is stopped before its nodes run, the earlier options preload the deployed model again.
