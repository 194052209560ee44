# The host's cost of a decode step

## Problem

Bands serve more tokens than fixed lanes, with more messages for each. The first full run of `lumara` on bands
saturated a 32-core host: 68 ms of CPU per token, against 51 for fixed lanes. A late step is a late token, so the host
decided the tail, whatever the design could do in emulated time.

A profile of the whole host at 26.6 cores gave the interpreter 37%, the mypyc modules 14%, the kernel 19% and the Numba kernels 7%.
One step cost about 250 µs. With warm caches the same code needs a fraction of that: each of 1,056 processes has a private copy of every
object that it touches, and it sleeps for 7 ms between steps.

## Options

The first three rows are estimates from a prototype that preceded this work. They were not repeated.

| Option | Result | Kept |
| --- | --- | --- |
| An interpreted step | 312 µs per step (estimate) | For all unusual steps |
| A stage's steps back to back, ahead of real time | 137 µs (estimate). It delays relays, and cannot honor a kill | No. The physics forbid it |
| The whole wake-up in Numba, whose code all processes share | 95 µs, or 31 ms per token (estimate) | Yes, as a loan |
| The whole executor in Numba: queues, slides, forks and timeouts | Not built. The fault handling would have been arrays and integers, and hard to test | No |

With a **loan**, the decoder hands its first pass to the driver whenever nothing but the pass's own shares can decide its next
steps. The driver's compiled wait loop then receives bursts, joins them, computes and sends, until the stage's last step, a timeout,
or any other event. The loop and the interpreted path call the same kernels, and the same function for a burst's link time.

## Measurements

Real processes, `lumara` with 400 sessions, from 100 to 160 s. These are single runs on a host that also ran tests.

| Change | CPU per token | Cores | Tokens/s |
| --- | --- | --- | --- |
| First run | 67.6 ms | Saturated | About 350 |
| A new prefill plan goes only to the workers that it concerns ([prefill-pipelines.md](prefill-pipelines.md)) | 52.6 ms | 26.6 | 506 |
| The loan, and a repeated frame is delivered once. They were not measured apart | 44.3 ms | 21.2 | 478 |

The loan gained half of what the estimate promised. I had assumed that steps were most of the events, as on fixed lanes. At the
end of the ramp the simulator counts 87,000 bursts per second, and 115,000 other events: 25,000 for prefill chunks, 21,000 for row copies, 17,000 for
their progress reports, and 15,000 for token reports. Most of them are relays by satellites that only forward, and each relay
also ends that satellite's loan. Forwarding inside the compiled loop is the next step, and is not built.

## Stations need priority during a snapshot's burst

With the loan, the station saw a p99 of 708 ms between token reports while the clients saw 1,085 ms. I first suspected the store.
But 68% of the long gaps were at the busiest station, which has 30% of the tokens. They fell in the second after a new snapshot, and
two thirds were followed by a gap under 300 ms. So the tokens were on time and the station was late: at a snapshot, hundreds of satellites compute routes
at once, and a station that needs a third of a core gets an equal share with each of them.

The launcher lowered the satellites' priority only after two seconds of median lateness ([host-transport.md](host-transport.md)), which a burst
of 300 ms never causes. With the satellites at niceness 12, station and clients agreed: 810 and 812 ms, on a host that was busier with tests.
The launcher now lowers them after one second with a p99 lateness over 12 ms, and restores them after 15 quiet seconds. I first tried 48 ms,
to spare small hosts. It never fired in a run whose busiest station waited for a core 30% of the time (628 ms at the stations, 703 at the clients).

## One function for all three callers

At first the order of a pass's steps was written twice, in `GroupPass` and in the loan's function, and the simulator took no loans. So the fault seeds did not
cover the code that ran most steps on real processes. Now the pass's record is its loan, and the decoder, the wait loop and the simulator call `pass_function.py`.
A test shows that tokens have the same times with and without loans.

## The simulator's cost

Simulated, compiled, on a host that other work kept busy: `lumara` with 80 `chat` sessions for 40 s, both versions at the same time, one run each.

| Version | CPU time after the start | Of that, garbage collection |
| --- | --- | --- |
| One heap of all timers, the default collector | 113.7 s | 4.2 s |
| A calendar queue of 0.5 ms buckets, and a collection per 200,000 allocations | 101.3 s | 0.2 s |

Every token had the same arrival time in both. In a profile of the ramp with 400 sessions, the heap's sifting had taken 8% and the collector 9%.
What remains is flat, and mostly waits for memory. While 37 streams decode, bursts take 34% (the step's arithmetic, its timing and the
piece check), row copies with their relays about 17%, and nothing else more than 5%. The goal of 12 minutes for the main job was not measured again.
