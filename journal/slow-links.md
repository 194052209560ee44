# Slow links

At `links.rate_mbit_s=10` a KV row takes 13 ms and a hidden state 6.6 ms. Nothing in 0.1.0 knew that: prefill mirrored
rows as fast as the board made them, an acknowledgement waited behind those rows for longer than the 0.2 s after which a
neighbor counts as silent, and the rerouted copies added to the queue.

All figures are simulated: `small`, `chat`, no link failures unless stated, single runs of 160 to 360 s. The steps are
cumulative, and the changes within one step were not measured apart.

| Step | 6 sessions | 30 sessions |
| --- | --- | --- |
| None | p99 ITL 1,387 ms, 7 `generation_stalled` | Not run |
| 1. Pace prefill to 40% of the link; frames of at most 4 ms or one row; a retransmission margin of one largest frame; link time in the forecast | p50 560 ms, p99 about 770 ms, no error on three seeds | Longest stall 220 s, 386 `generation_stalled` |
| 2. Choose the lane shape from compute time and relayed handoffs; send each handoff once; probe the partner later | With 5% of links down: p50 238 ms, 5 `generation_stalled` | Longest stall 78 s, link queues of up to 30 s |
| 3. Mirrors that nothing waits for are bulk traffic | p50 238 ms, longest stall 0.4 s. With 5% down: 2.0 s, no error | Longest stall 2.4 s, 1 `generation_stalled`, the excess refused as `overloaded` |

**Wrong guess: give the planner the paced prefill time.** It then chose 2 lanes of 10 stages, to prefill on more links.
Their handoffs crossed the shell over shared links, and a token took 560 ms instead of 238. Six sessions passed, so the
reported case alone would have hidden the collapse at 30.

**The cause was an open loop.** No token waits for a decode pass's mirror, so nothing slowed the sender when the link
was full. Near the poles several pairs detour over one link, which a forecast per pair does not see. At 2 Mbit/s one
queue grew by 12 s in every 10 s. As bulk traffic, those mirrors yield to tokens and are dropped when the queue is full;
the standby then copies what it lacks. After that change the longest queue was 0.04 s at 10 Mbit/s in the sampled
intervals. A prefill's mirrors keep their priority, because the partner's next chunk waits for them, which closes the loop.

**Costs.** A dead neighbor is detected later on a slow link, and a standby may lag. A copy of KV rows can starve under
overload, which caused the remaining error. At 1 Gbit/s the `mesh` and `pipeline` plans of the bundled scenarios are unchanged.

## Bands

On a band, a layer takes at least the time in which a member sends its shares. A band seats as many streams as send one layer each in 0.67 s, and at least one.
With the stand-in that is 3 at 2 Mbit/s and about 1,700 at 1 Gbit/s (calculated). At 1 Mbit/s a token needs over 8 s of link time, and the start is refused.
At 2 Mbit/s it needs 5.8 s, and admitted streams can get `generation_stalled`.
