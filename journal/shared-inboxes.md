# Fewer cache misses per wake-up

## Problem

The main job took 40 to 50 ms of host CPU per token, depending on the host. A profile of all 32 cores at full size, at 20 busy cores, was flat.

| Cost | Share of the busy time |
| --- | --- |
| Satellites: the interpreter, mypyc modules and NumPy | 32% |
| Satellites: the kernel, about half of it in socket calls | 20% |
| Satellites: Numba code | 14% |
| Satellites: the C library | 7% |
| Ground nodes, clients, the host's own threads, and 218 satellites with few samples | 25% |

Within each function, the samples are on the first access to each object. In the wait loop, one such load took up to 0.9 µs per wake-up. So a path costs
about as much as the number of distinct objects, libraries and pages that it touches, and the instructions hardly matter.

## Method

Measured on real processes: 33 × 8 satellites in bands of two rings, with 60 sessions of `chat`, from 45 to 70 s, and every token verified.
Other work on the host moved one version between 33 and 64 ms per token. So two versions ran at the same time, or the unchanged ground nodes served as the reference.

## Frames in shared memory

A wake-up made 5.8 reads and 1.2 writes. Most of the reads found an empty socket. Now an inbox has 31 slots in shared memory, and one word of flags.
A sender claims a slot with an atomic OR, fills it, and sets a second bit. The receiver handles the frame in place. Numba emits the atomic
instructions, which [an earlier entry](host-cost.md#options-not-built) had missed.

| Version | Reads and writes per wake-up | Satellites' CPU per wake-up | Ground nodes' |
| --- | --- | --- | --- |
| Socket, two runs | 7.0 and 6.9 | 98 and 91 µs | 304 and 291 µs |
| Slots | 1.0 | 83 µs | 319 µs |

- A ring buffer would be stopped by a sender that is paused between reserving and committing. With slots, that sender only keeps its own.
- A futex instead of the `timerfd` would save 2 of 24 µs in a microbenchmark, and a sender could no longer move the receiver's timer.

## Shorter paths

Each pair of figures is from simultaneous runs. The host was busy, all runs were host-limited, and differences of 3% are within the noise.

| Change | Satellites' CPU per wake-up | Kept |
| --- | --- | --- |
| The loop accepts a packet for its own node, and one compiled call sends one. KV rows are sliced through `memoryview` instead of NumPy | No simultaneous run. Relative to the ground nodes' CPU, 4.1 became 3.7 | Yes |
| The kernels' temporary arrays are on the stack, and the loop prefetches its state after a sleep | 146 to 138 µs, and 135 to 131 | Yes |
| Wake times are rounded up to a multiple of 0.98 ms, instead of postponed by 0.7 ms | 116 to 112 µs | Yes |
| A step that the interpreter starts sends its shares through the loop's code, and antenna assignments are shared | 129 to 126 µs, and 40.2 to 36.7 ms per token | Yes |
| The loop queues and sends bulk packets that find their link busy | Not measured alone. By the call graph, the interpreter had spent about 4% of the satellites' CPU on them | Yes |

**Common wake times.** Every timer costs an interrupt, and on a virtual machine also an exit to program it. In a C microbenchmark with the main job's rate of wake-ups per core
and 80 µs of work in each, a wake-up took 120 to 129 µs with exact times, 116 to 125 with multiples of 0.5 ms, and 111 to 115 with multiples of 1 ms. The reduced shell has an eighth of that
rate, so it cannot show the whole gain. No event runs early, and the mean delay fell from 0.7 to 0.5 ms (calculated).

**Antenna assignments.** In the busiest 300 ms of the full-size profile, single satellites had 35 to 55 ms of CPU, and the excess was in NumPy, `cos` and page faults. Each process
computed all stations' antennas for every interval of 15 s, with arrays above the `mmap` threshold. Now the first process that needs an interval computes it for the host.
The effect on the burst was not measured at full size.

**Bulk packets.** The first version delayed a queued packet by 0.27 ms of emulated time, which a comparison with the simulator caught. The interpreter ran several
timers in one batch, past the deadline that the first had created. It now runs the timers of one instant.

## What did not help

| Option | Result |
| --- | --- |
| Huge pages for a quarter of the satellites' whole heaps, and for another quarter's new allocations | 93 and 87 µs per wake-up, against 93 and 91 for the other two quarters. The first needs 230 MB per process |
| `uvloop` on the ground nodes | 7.7 to 6.8 ms per token on the stations, together with the shared assignments. That is at most 2% of the total, for a new dependency |

I expected much more from huge pages. In a microbenchmark, 300 loads from a shared array took 39 µs after a sleep with small pages, and 8 µs with huge ones.
But there the data was cached and only the page tables were cold. In a satellite the data is cold too.

## What remains

Frames per token in a simulation of the same shell, besides the bursts of shares:

| Message | Messages | Frames, with relays |
| --- | --- | --- |
| Row copies: replies and requests | 13.6 | 76 |
| Prefill: chunks and mirrored rows | 10.0 | 44 |
| Lone acknowledgements | | 25 |
| Decoding: handoffs, candidates and mirrored rows | 9.6 | 15 |
| Token reports | 1.0 | 9 |
| All others | 2.0 | 13 |

Row copies are about a fifth of the satellites' CPU (estimated from the call graph). Larger or fewer chunks would cut that, but would change emulated times, so I did not try them here.

`test_lost_frames_of_the_loop_are_retransmitted` lacked a packet after 2 s in 10 of 36 runs before these changes, and in 11 of 36 after them. The likely cause is that the link layer
takes the wait for a lost frame for a slow host, so that at a loss rate of 5% its timeouts grow to a second. That is not fixed.
