# Relays that wait for a wake-up

Figures are measured on real processes: `lumara` with `chat` and 400 sessions, at `time_scale` 2 on 16 cores of a virtual machine whose other 16 were busy.

## Problem

The satellites took 20.2 ms of CPU per token (2c71000). A profile of that run, and counters in a second one, divide it as follows.

| Part | Share | Events per token | Cost of one | Floor |
| --- | --- | --- | --- | --- |
| Kernel: sleeping, waking and setting timers | 26% | About 350 sleeps | 15 µs | 130 sleeps, one per member and step |
| Numba: the wait loop, relays and the link layer | 12% | 187 relays, 33 lone acknowledgements | | |
| Numba: steps and stops | 14% | 130 steps, 15 stops | 19 µs | Attention takes 2.3 µs with cached rows, and 10 with cold ones |
| The interpreter, with the C library | 48% | 52 entries | 185 µs | |

Most sleeps ended for a relay. These are the packets, without the chunks that lent stops send:

| Message | Per token | Frames | Interpreter's CPU at the receiver (ms) |
| --- | --- | --- | --- |
| Copied rows, and their requests | 14.0 and 2.4 | 73 and 14 | 2.0 and 0.5 |
| Replica writes | 3.9 | 20 | 0.7 |
| Token reports | 1.0 | 17 | |
| Prefill's plans, progress and interpreted chunks | 0.8, 0.1 and 2.0 | 5, 3 and 7 | 0.4, and 0.7 with the operations |
| Handoffs and candidates | 4.2 and 2.0 | 8 | 1.0 and 0.2 |
| Mirrors | 4.2 | 7 | 0.5 |
| Holders' reports, and route updates | 0.4 and 0.3 | 7 and 5 | |
| No message: the end of a stage or of the head | 8.9 | | 2.3 |
| No message: status reports | 1.7 | | 0.4 |

I had expected prefill's control messages to lead. They are 5% of these frames at the peak, and 13% in the ramp.

## The slack

A relay's only result is the frame at the next hop. For a chunk of rows that is due 4.4 to 7 ms after the arrival, and the physics lets real work overlap
an emulated delay. So the sender of a lazy packet sets the relay's timer to that due time, less the rounding of wake-ups. A lane's member wakes every 7 ms anyway, and
the frames of a copy come every 2.5 ms. Any wake-up first handles all frames that have arrived, in their order and at their emulated times, so the node behaves as before.
A queued bulk packet has the same slack. Packets that a token waits for have none.

The sender needs the relay's next link, which each satellite therefore publishes in its inbox. A bound from the scenario would need the least delay of any
contact plan, and would lose the longer slack along a plane.

**Lateness.** Such a relay is late from its due time. One that runs earlier adds no sample, so the slack cannot dilute the distribution. A host that misses the due time
delivers the frame late, and the next hop counts that again. If its clock has passed the arrival, the frame is delayed in emulated time.

One run switched the slack on and off every 3.1 s, because other work moves a whole run by more than the gain. Each window is compared with its two neighbors.

| Interval | Windows | Satellites' CPU with the slack | Wake-ups | ITL p50 / p90, on and off | p99 lateness, on and off |
| --- | --- | --- | --- | --- | --- |
| 92 to 168 s | 49 | −8.5% ± 1.9 | −28% | 519.3 / 541.8 and 519.8 / 544.0 ms | 3.6 and 5.8 ms |
| The ramp, 30 to 76 s | 30 | −0.4% ± 2.3 | −18% | 507.6 / 525.6 and 507.7 / 526.5 ms | 1.6 and 1.7 ms |

I had predicted 12 to 14%. As [before](host-cost.md#one-wake-up-per-step), some cache misses of a saved wake-up move to the next.

That run was saturated from 77 to 91 s, in both kinds of window, and four connections [missed the 10 s promise](bugs/saturated-host-misses-gap.md). It began with a third more CPU for the same number of wake-ups,
which suggests a slower host. The cause was not established. The recovery also raised the copies of the first interval.

## Shorter paths of copies

A reply to a copy looked up its route, replaced its timer and drew a random number per request. Both ends hashed the same token ids for every layer, and each written row
read two more objects of its layer. d88a8d6 removes those.

It has no run of its own. In profiles of two full-size runs, the later with eight launchers and 3405bee, the handler of replies fell from 5.7 to 3.5% of the satellites' CPU.
The unchanged start of a pass fell from 4.6 to 3.9%, so the gain is about 1.5%. Storing a mirror gained nothing: 1.7 and 1.8%.

## One cell of lumara-10x

`benchmarks.cell_load --band-count 3 --duration 80` at `time_scale` 1, with three new seeds. 7845ad2 ran at the same time as a copy without the two changes above, on 8 cores
each, and they swapped cores in the second run. Every token was verified. All six runs were host-limited, and the first pair was sampled with `perf`.

| Version | Satellites' CPU per token (ms) | p99 ITL (ms) | Mean first token, all requests (s) | p99 lateness (ms) |
| --- | --- | --- | --- | --- |
| Without | 20.6, 22.2, 21.9 | 556, 611, 524 | 7.7, 10.2, 9.0 | 27, 53, 21 |
| With | 18.9, 22.0, 19.3 | 544, 605, 521 | 7.1, 9.7, 8.1 | 21, 41, 12 |

The reports' median first token was worse with the changes in all three: 17.6, 18.6 and 5.5 s against 13.5, 12.4 and 3.2. It covers only the few requests after the warm-up.

So the [earlier 37 ms](host-transport.md#remote-frames-in-the-wait-loop), at a p99 lateness of 214 ms, was probably that of a saturated host. Three bands have shorter routes
than a cell's 17, and that case has no result. A wait on the socket and the timer takes 6.7% of these satellites' CPU outside the scheduler, against 3.2% for the timer alone in `lumara`.

## What did not help

Microbenchmarks on shared cores, by each process's CPU time.

| Option | Result |
| --- | --- |
| Prefetch a context's rows before attention: one line of each page, all lines, or both | 8.5 to 10.3 µs for 350 cold rows, against 10.2 to 11.0, in three runs. That is under 1% of a token |
| Copy the code of the interpreter and of the compiled modules to huge pages before the fork | 386 ± 9 µs per wake-up against 382 ± 8, in 40 forked simulations of each kind that ran at once. The misses are in data, not in the code's page tables |

## Not built

| Option | Calculated gain | Why not |
| --- | --- | --- |
| The same slack for steps, so that the members take turns and each runs two steps per wake-up | 65 sleeps, but relays would find fewer wake-ups: about 5% | A share would reach its inbox only when it is due. Any lateness of the host would then lengthen a token |
| The loop holds a copy's replies until the one that ends a batch | 3.5% | Half of the holders pass each chunk on at once, and the simulator would need the same rule |
| A pool for the link layer's packets instead of `malloc` | 1.6% | About 0.7 GB more memory |
| Slack for token reports, lone acknowledgements and the ends of stops | 1% each | Each needs its own bound |
