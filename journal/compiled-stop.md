# The host's cost of a prefill stop

## Problem

Standing pipelines need about 10,000 board operations per second on the main job instead of 2,500, and the host's CPU per token must not rise.
An interpreted stop woke its process twice, for the chunk's arrival and for the operation's end. Each time it touched hundreds of objects in cold caches,
and it made a dozen calls of kernels and NumPy. [A decode step](step-loop.md) had the same problem.

## Two steps

1. **One compiled function** computes a stop's tasks on addresses, and returns their board time. A chunk has a fixed encoding, which it reads and writes.
2. **A stop loan.** The satellite lends its stops and its board to the driver. The wait loop then queues a chunk, preempts by priority, ends the operation at
   its emulated time, keeps the output and sends it on a cached route. Any other event returns the loan, and the interpreter applies what has happened in one batch.

Measured on real processes: `strip` with bands (128 satellites) on 4 cores of a host with a load average of 50 on 32. Five clients sent prompts of 30 to 90 random tokens
for 15 s, which made 64,000 to 72,000 operations. The three versions ran alternately, and these runs did not verify tokens.
The figure is all CPU time of the satellites above their idle rate, divided by the operations. So it includes 1.5 relays per operation, the plans and the copies to the lanes.

| Version | CPU per operation (µs) | Median | Operations in the loop | Mean time of a request (s) |
| --- | --- | --- | --- | --- |
| Interpreted, with mypyc | 322, 370, 323 | 323 | 0 | 3.95, 3.84, 3.90 |
| With the compiled function | 253, 291, 277 | 277 | 0 | 3.92, 3.81, 3.87 |
| And the loan | 137, 211, 185 | 185 | 97% | 3.87, 3.95, 3.97 |

The function saves about 50 µs, and the loan 90 more. At 10,000 operations/s and 560 tokens/s, the two save 1.4 cores or 2.5 ms per token (calculated).

A run under `perf`, whose own cost raised the figure to 250 µs, shows what remains: the kernel 35%, mostly context switches, Numba's code 17%, and the interpreter
with the mypyc modules 35%. The lender has an eighth of the mypyc modules' samples.

**The loan helps less on a starved host.** In one run whose cores also compiled the package, requests took 15 s, 74% of the operations ran in the loop, and one cost 323 µs.
The cause was not investigated. A stop with more than 16 waiting chunks is not lent, because every loan copies its queue twice.

## Options

| Option | Outcome |
| --- | --- |
| The queues live in compiled records all the time | Not built. It needs no copy at a loan, but moved stops, resent chunks and lost layers would all work on raw lists |
| A loan only while the board is idle | Not built. The slowest stops are busy for a whole prompt, so after one report they would stay in the interpreter |
| **A loan that copies the unfinished chunks in and out** | Chosen. The interpreter stays the reference. The price is three rules that exist twice: a chunk's validity, its priority and a due report |
| Send the output when the operation starts | Not built. A decode pass or another prompt may still preempt it |
| One wake-up per operation: the sender wakes the receiver only at the predicted end | Not built. It would save about one wake-up of four, but every chunk that needs the interpreter would be late by an operation |

The simulator takes the loan too, so the fault seeds cover it. It sends the outputs through `Network.send`, where tests drop and delay them.
The cached routes therefore run only under real drivers, and one test compares those with the simulator.
With and without loans, the messages are equal and their times agree within 1 µs. I had expected equal bits, but two times of one test differ by 32 ns. That is the link time of one
acknowledgement, probably because two simultaneous events swapped. A later change of the lanes exposed a larger tie: a chunk that arrived in the instant in which an
operation ended could preempt it, depending on which timer fired first. Such an operation must finish first, on both paths.

## The check

A stop reports its own board time, and a mistake there changes no token. `stop_check.py` sees only a satellite's messages, and when decoding holds its board.
A sent chunk proves that the tasks since its input are complete. Their work follows from the formulas of the physics, and must fit between the input's arrival and the send.

Comparing each operation with its own interval would miss two that overlap. The check instead keeps the board's free intervals, and gives each result the earliest ones after its input.
Results come in the order of their deadlines, so this is earliest-deadline-first, which fails only if no preemptive schedule exists. It also checks an input's charged size, and that the satellite holds the blocks.

`tests/bands/test_stop_check.py` plants 11 faults, and each is caught. The smallest are an attention core and a router that are charged a tenth too little, which is under 1 µs. Four versions of the check were wrong themselves:

| Mistake | How it showed |
| --- | --- |
| A chunk that the satellite had sent counted as an input of its later stop | A planted fault of 20 µs passed. Such a chunk now counts only after a new plan |
| The last layer's report counted as a result, although a scored prompt's chunk follows it | A false violation of 14 ms |
| Only the first copy of an input gave the quarters | Band seed 28, the one failure in seeds 0 to 135. Two attention workers had left opposite halves |
| An unstarted chunk did not count as an input | [Band seeds 231, 355 and 991](bugs/stop-check-unstarted-chunk.md) |

The check does not see the last stop's chunks that are not reported, the embedding lookup, or a second computation of a result that the satellite has already sent.
It assumes the least weight reads, those of `top_k` experts. A stop that starts before its earlier rows exist gives wrong tokens, which other checks find.
