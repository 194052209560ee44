# Routing and the contact plan

## Problem

The main job puts about 130,000 frames per second through one host, and a wake-up of a process costs
over 100 µs (both are planning estimates, not measured here). Routing therefore has to cost a few
microseconds per frame and wake nobody needlessly, while 5% of links fail every 10 s.

Measured figures are single-process timings on an AMD EPYC host that was busy with other work.
Simulated figures come from `tests/support/fake_mesh.py` in virtual time.

## Contact plan: closed form instead of a sampled table

In a circular shell, the cosine of the angle between two satellites and the squared sine of a latitude
are both sinusoids of twice the orbital frequency. A link is three outage intervals and three
coefficients, so change times are exact and there is no table. A sampled table was not built: at 1 s it
would hold 12 million entries for `lumara` (calculated) and still round each change.

Measured on `lumara`: `is_scheduled` 0.5 µs, `get_delay` 0.6 µs (2.6 µs for a ground link),
`get_next_change` 6 µs, all 2,080 delays 144 µs.

Two readings of the physics, both the slower one:

- A Walker delta's last plane links to the same slot of the first, not to the nearest slot.
- An antenna uses a satellite only if it is visible for the antenna's whole 30 s assignment, and
  handover takes no spare antenna. Over one orbit of `lumara`, each station keeps at least 2 links
  across every handover, and 2.5 to 3.0 on average (calculated).

## Source routes with local repair

Flooding each failure to every node was not built: 200 changes per snapshot over 2,080 links is more than
400,000 frames (calculated). Instead a packet carries the failures that it has met. Simulated on
`lumara`, 1,000 random satellite pairs per row, links cut and detected beforehand:

| Links cut | Delivered / reachable | Optimal delay, p50 | Excess over optimal, p50 / p99 | Reroutes per packet |
| --- | --- | --- | --- | --- |
| 0% | 1,000 / 1,000 | 62 ms | 0.0 / 0.4 ms | 0 |
| 5% | 999 / 999 | 63 ms | 0.0 / 17.7 ms | 0.9 |
| 15% | 990 / 990 | 67 ms | 8.6 / 66.2 ms | 3.4 |

The optimum knows every failure. At 5% the grid has so many near-equal paths that this knowledge is
worth nothing at the median, so no failure notices are sent at all.

Measured: a cached route takes 0.4 to 0.7 µs, a new tree 0.3 to 0.4 ms, and a bucket's edge list another
0.3 to 0.4 ms.

## One timer per link

Simulated: two neighbors exchange a frame each way every 5 to 12 ms, 3,000 times.

| Timer policy | Timers created per exchange | Timers fired per exchange |
| --- | --- | --- |
| Keep an early timer, and set the next when it fires | 0.88 | 0.64 |
| Replace it whenever the deadline changes | 2.00 | 0 |
| **Replace it, unless it is at most 3 ms late** | 1.70 | 0 |
| The same, but keep an early timer that is over 15 ms away | 1.69 | 0 |

The goal was neither to create nor to fire a timer per frame. That is not possible: the acknowledgement
deadline is never more than 15 ms away, so a timer either moves or fires. Moving it is a heap push, and
firing it is a wake-up, so it moves. The last row was a wrong guess: it was committed first, gained
nothing and was removed.

Measured with the emulator's timer heap, a 768-byte message and no socket: 2.6 to 3.3 µs per `send`
and 2.6 to 3.2 µs per `handle_frame`, encoding and timers included (three runs).

## Silence

The first design made a silent neighbor usable on any frame from it. It was rejected on paper: when one
direction is dead, the other end's probes keep arriving, and each would send traffic into the dead
direction for another 0.2 s. Only an acknowledgement restores a link. Any other frame triggers a probe,
so a restarted neighbor is usable one round trip after it first transmits.

## What failed

With one antenna per station, the handover test lost 2 of 1,200 messages. A packet that tries the new
satellite just before its link comes up, and then the old one just as it closes, has excluded both
downlinks. A held packet now forgets its failed links once, and the test loses none. The cost is a
second search for a destination that really is unreachable.
