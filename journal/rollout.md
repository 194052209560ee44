# Live rollout

Changing the model meant a restart, which preloads every satellite from the launcher. A real fleet gets its weights through ground links, and
a satellite of `lumara` holds 2,964 of its 3,000 MB, so it cannot stage a second model.

## What switches

| Option | Verdict |
| --- | --- |
| Blocks keyed by model, so that a satellite can hold parts of two | Not built. There is no room, and every block lookup of a pass would take a second key |
| One model per satellite, one band or lane at a time | Built. A satellite checks the model when a run opens, and drops all runs and rows when it switches. A pass checks nothing new |
| Any shape or tokenizer | Not built. Plans, cost tables, compiled kernels and the API's parser all derive from them, so each node would need two of everything |

Fixed lanes can share a satellite after a repair. They switch together, and repairs pause during a rollout, because one could join lanes of two models.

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

