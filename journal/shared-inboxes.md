# Fewer cache misses per wake-up

## Problem

The main job took 40 to 50 ms of host CPU per token, depending on the host. A profile of all 32 cores at full size, at 20 busy cores, was flat.

| Cost | Share of the busy time |
| --- | --- |
| Satellites: the interpreter, mypyc modules and NumPy | 32% |
| Satellites: the kernel, half of it in socket calls | 20% |
| Satellites: Numba code | 14% |
| Satellites: the C library | 7% |
| Stations, store, launcher, clients and the host's own threads | 25% |

Within each function, the samples are on the first access to each object. In the wait loop, one such load took up to 0.9 µs per wake-up. So a path costs
about as much as the number of distinct objects, libraries and pages that it touches, and the instructions hardly matter.

## Method

Measured on real processes: 33 × 8 satellites in bands of two rings, with 60 sessions of `chat`, from 45 to 70 s, and every token verified.
Other work on the host moved one version between 33 and 64 ms per token. So two versions ran at the same time, or the unchanged ground nodes served as the reference.

## Frames in shared memory

A wake-up made 5.8 reads and 1.2 writes. Four of the reads found an empty socket. Now an inbox has 31 slots in shared memory, and one word of flags.
A sender claims a slot with an atomic OR, fills it, and sets a second bit. The receiver handles the frame in place. Numba emits the atomic
instructions, which [an earlier entry](host-cost.md#options-not-built) had missed.

| Version | Reads and writes per wake-up | Satellites' CPU per wake-up | Ground nodes' |
| --- | --- | --- | --- |
| Socket, two runs | 7.0 and 6.9 | 98 and 91 µs | 304 and 291 µs |
| Slots | 1.0 | 83 µs | 319 µs |

- A ring buffer would be stopped by a sender that is paused between reserving and committing. With slots, that sender only keeps its own.
- A futex instead of the `timerfd` would save 2 of 24 µs in a microbenchmark, and a sender could no longer move the receiver's timer.
