# Fitting 1,056 processes into 32 cores

All figures are measured on real processes on a 32-vCPU virtual machine (AMD EPYC, CPython 3.11 built without
profile-guided optimization), unless marked. Other work shared that machine, so differences under 15% are noise.

## Problem

The first full-size `chat` run delivered 623 tokens and then nothing. The simulator had shown no such thing.
There were two faults: the host needed far more than 32 cores, and an overloaded host never recovered.

## The collapse

An idle cluster that had once been short of CPU stayed at 100% of all cores. Stack samples were almost all in
route computation. A late acknowledgement looked like a silent neighbor after 200 ms. Its frames were rerouted
although they had arrived, so each hop could double a packet, and each reroute built a SciPy graph. Half of all
frames were retransmissions (10.5 of 20.5 million).

- Link timeouts now grow by the longest recent wait for an overdue acknowledgement.
- Routes use the Numba search that the planner already had, on a fixed graph.

With both, 200 streams ran with 0.7% retransmissions. They were not measured separately.

Numba removed a store into an array that was a field of a local named tuple. The routing tests caught it. The
source is now excluded through its link delays instead.

## Where the CPU goes

A token took 355 wake-ups of 213 µs: 76 ms of CPU, or 37 cores at the main job's rate, before prefill. I had
assumed about 40 µs per wake-up. A test of 600 processes that wake every 5 ms explained it:

| Small methods called per wake-up | In a hot loop | After a sleep |
| --- | --- | --- |
| 0 | 0 µs | 40 µs |
| 40 | 9 µs | 98 µs |
| 120 | 55 µs | 182 µs |

Every wake-up starts with cold caches. Reference counting gives each process a private copy of the bytecode and
objects that it uses, so processes cannot keep them warm for each other.

## What was tried

| Change | Effect by itself | Kept |
| --- | --- | --- |
| Pin satellites to sets of 8, 2 or 1 cores | 76 ms per token became 79, 80 and 80; p99 lateness 17 ms became 29 to 112 | No |
| `SCHED_BATCH` | 61 to 89 ms per token against 56 (`strip` on 4 cores) | No |
| Kernel timer slack of 1 or 2.3 ms | 50 to 57 ms against 56, and it uses up the lateness limit (`strip`) | No |
| Debian's optimized CPython | 55 to 57 ms against 56 (`strip`, saturated) | No |
| Overlap off | 59 ms against 56 (`strip`, saturated) | No |
| Wake 0.7 ms late, so that the end of the common work and the partner's share take one wake-up | Not measured alone; two wake-ups per step instead of four (calculated) | Yes |
| Compile the per-frame modules with mypyc | 213 to 159 µs per wake-up, but only 76 to 69 ms per token, since a less busy host merges fewer events | Yes |
| Fill the holes of the inherited heap before forking | 47 to 57 ms against 56 (`strip`); within noise | Yes, as it also copies fewer pages |
| Acknowledge one-way traffic after 115 ms instead of 15 | Acknowledgement frames fell from 26% to 9% of data frames | Yes |
| Larger KV chunks, batched requests, near lanes for copies, chunks of up to 4 prompt positions | With the row above: from a collapse at 100 s to a complete run | Yes |
| One packet to open or close a run, and fewer handovers ([lane-choice.md](lane-choice.md)) | p99 lateness 10.7 to 6.1 ms, p99 ITL 955 to 843 ms (runs of 360 and 240 s) | Yes |
| Kernel calls without dispatch, compiled joins, a timer heap without tuples, `poll` and `recv_into` | 15% less CPU, together (`strip`, 12 streams) | Yes |
| Satellites at niceness 12 | Stations had gone silent for 5 s under overload, and 18 connections missed the 10 s promise | Yes |

The `strip` comparisons ran on separate, saturated machines, and all gave about 56 ms, because a saturated host
handles more events per wake-up. That method cannot resolve small gains. I should have compared CPU per wake-up on
one idle machine.

I expected mypyc to give a factor of four. Afterwards only 12% of samples were in compiled code, and 43% were in
the interpreter's attribute lookup and allocation.

Lazy acknowledgements have a price. A frame lost on a one-way link is repaired after about 130 ms, which shows
in p99.9 on `lumara-fast`.

## Options not built

- **Running a stage ahead of real time** would keep both members hot. It needs rollback when a third frame
  arrives, or it changes the physics.
- **One exchange per layer**, with both members computing both experts, halves the wake-ups and adds about
  105 ms per token (calculated).

## Memory

The cluster starts at 7.6 GB (proportional set size). Under load it grew by 2 GB per minute. A reference cycle
between a prefill operation and its board handle kept every stream's rows alive until a garbage collection that
was configured to be rare. The cycle is broken, rows above 66 KB are mapped so that they return to the kernel, and
rows that another lane has taken over expire after 15 s.

## Still open

- **A saturated host can still collapse under faults** ([promise-check.md](promise-check.md)), as did `lumara-4x` on
  192 cores and `lumara-small-memory` on 64. Errors cause resumes, and resumes cause copies and prefill. Admission
  needs a signal of host delay and a slow start.
- **The tail on `lumara-fast` is unexplained.** I blamed lazy acknowledgements and cut their delay from 100 to 25 ms
  there. On four hosts without link failures p99 was 277 ms before and 273 ms after.
- Memory at the end of `chat` is 15.7 GB, of which KV rows are about 4 GB (calculated).
