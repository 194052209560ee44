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

## One wake-up per step

The main job still used 28 of 32 cores, with a p99 lateness of 13 to 18 ms. `strip` with 22 to 42 decoding streams
on 6 unsaturated cores reproduces its cost per token, so I measured there: satellites only, 12 s per run. Memory
traffic of other work moved one version between 38 and 71 ms per token, so later comparisons ran both versions
at the same time on the same cores.

| Change | Wake-ups per token | CPU per token (ms) | Runs | Kept |
| --- | --- | --- | --- | --- |
| Commit the board and reserve the link for the oldest pass's share | 356 to 304 | 58.6 to 50.1 | Consecutive | Yes |
| A sender sets the receiver's timer instead of waking it | 304 to 212 and 223 | 50.1 to 50.4 and 48.6 | Consecutive | Yes |
| No lookups by name per frame: compiled packets, cached methods, unboxed floats | 214 to 218 | 55.3 to 51.2 | Simultaneous | Yes |
| In the same version, acknowledge a stage's last share at once | No change, with 5 more frames | Not measured alone | | No |
| Postpone wake-ups by 1.3 ms instead of 0.7 | 221 to 200 | 46.6 to 45.1, and 0.6 ms more lateness | Simultaneous | No |
| mypyc at `-O2 -fno-plt` | 214 to 215 | 48.6 to 49.0, and a longer build | Simultaneous | No |
| A scheduler slice of 0.1 ms (`sched_setattr`) | No change | 37.5 to 39.4, and no lower lateness | Simultaneous, 3 times, on separate cores | No |

All kept changes together, in simultaneous runs: 66.8, 67.5 and 65.8 ms per token became 47.8, 47.4 and 46.5,
and 374 wake-ups became 218. Two of the new runs had a p99 lateness of 14 and 72 ms, probably because the other
cluster stopped on the same cores first. In a later run of 56 s both versions stayed at 2 to 4 ms in every 2 s.

**Reservations.** The share's values are computed when the step starts, so the event at its end only sent a frame.
A simulated reply has the same token times and board time with and without reservations. The partner's process
also gets the datagram 3 to 18 ms sooner, so that much lateness of the sender no longer delays it.

- A bulk frame that does not fit before a reservation now waits for it. Before, it delayed the share.
- If the link fails before the frame starts, the packet waits for its ready time before it takes a detour.
  Otherwise a result would leave before it was computed.
- A reserved frame of a satellite that is killed during the step still arrives, as queued frames always did. For
  that frame the kill takes effect up to one share later (18 ms on `lumara`).

**Timers.** Each node has a Unix socket pair, a `timerfd` and a wake time in shared memory, all inherited from the
launcher. A sender writes the datagram, and lowers the wake time and the timer if the arrival is earlier. A receiver
sets its timer and then reads its socket, so it sees every datagram whose time it has overwritten. Two senders can
race, which delays the earlier frame until the later one arrives. If a sender is stopped between publishing a time and
setting the timer, a frame that arrives 50 ms later sets it. Datagrams from other hosts still wake the receiver twice.

**Wrong guess.** I expected CPU to fall with the wake-ups. The ones that only read a datagram were the cheap ones, and
their cache misses moved to the next wake-up. Cost follows the memory that a step touches: a dependent load that
misses the caches takes 412 ns on this machine, and 363 ns with huge pages, which I therefore did not try on the nodes.

What remains, by stack samples of `strip` under `chat`: about 16% in the wait itself, 18% in datagram and timer calls,
and no other function of a satellite above 4%. Of about 215 wake-ups per token, 130 are steps, and the rest are handoffs,
relays and acknowledgements. A simulated `lumara` shows no large synchronized burst: the busiest 10 ms at a snapshot
boundary need less than twice the median.

## Lanes of 68 members

`lumara-small-memory` needed 28.9 cores, with a p99 lateness of 12 ms. Counters on the full shell showed 120,000 frames
and 15,000 lone acknowledgements per second, and bursts of 30,000 more relays per second that lasted 20 s. I had blamed
the bursts on stream moves, but one of them came with almost no copied row. Estimated from three samples, a member's decode
pass cost about 1 ms of CPU and a prefill chunk 3 ms. A simulation of three lanes counted the frames by message type: a
share of the experts step is the last frame of its pass, so each needed an acknowledgement of its own, with two wake-ups.

| Change | Effect by itself (full shell, `chat`, start time 0) |
| --- | --- |
| No board event at the end of a share without common work: the partner's share arrives later anyway | No change of emulated time (tested). CPU not measured apart from the next row |
| A stage's last share is acknowledged lazily, on lanes of more than 16 stages | Lone acknowledgements from 15,000 to 7,300 per second. With the row above, satellites went from 27.0 to 24.2 cores, and p99 ITL from 1,197 to 1,194 ms between 100 and 190 s |
| Only an absent member is asked to copy rows. Before, each stream of a degraded lane asked all 68 every 2 s, over separate routes | The most relays in any 10 s went from 72,000 to 54,000 per second |

The whole run then needed 25.5 cores, and its p99 ITL was 1,203 ms against 1,183. The difference may be the price of the
lazy share: a lost one is sent again only after the first probe, and costs its token about 165 ms more than before (simulated).
Four later runs with link failures gave 1,172 to 1,189 ms, and 1,445 ms on a contended host. Without link failures such losses
decide the tail: p99 was 1,081 ms, against 1,011 ms in an older run that had refused 251 requests. I kept the change, because
the main job has link failures and a saturated host costs far more.

**What failed.** The first change marked a visit as waiting from the start of its step. On a board slow enough for a share
to take 0.4 s, the members then took each other's work for a lost share and went solo. Seven existing tests caught that,
and 1,000 fault seeds had not. The third change exposed a gap in [failover](failover.md#standby-members).

**Lateness is not all ours.** Three runs of that version had a p99 lateness of 13.9, 10.3 and 4.3 ms. Samples every 2 s
during the third showed that the hypervisor took 2 to 4 cores during its ramp and none afterwards, and lateness followed.
Without such losses it stayed near 3 ms, with peaks of 8 to 10 ms at some snapshot boundaries.

Not built: chunks of n / 8 positions instead of n / 20 would halve the prefill frames, about 2 cores, but would take
most of a short prompt's allowance (both calculated).

## Options not built

- **Shared-memory rings** instead of the Unix sockets would save perhaps 8% (estimated from the samples). They need
  memory barriers that Python does not offer.
- **Leaving a lone acknowledgement unread** until the next wake-up would save about 20 wake-ups per token, but it
  either counts as lateness or must be excluded from that figure.
- **Running a stage ahead of real time** would keep both members hot. It needs rollback when a third frame
  arrives, or it changes the physics.
- **One exchange per layer**, with both members computing both experts, halves the wake-ups and adds about
  105 ms per token (calculated).

## Memory

The cluster starts at 7.6 GB (proportional set size). Under load it grew by 2 GB per minute. A reference cycle
between a prefill operation and its board handle kept every stream's rows alive until a garbage collection that
was configured to be rare. The cycle is broken, rows above 66 KB are mapped so that they return to the kernel, and
rows that another lane has taken over expire after 15 s.

## The stations' garbage collector

On `lumara-fast` the client saw a p99 of 292 ms while the gaps in orbit had 190 ms (measured, full size, one run).
I had blamed lazy acknowledgements, and then suspected the store's syncs. The delays were confined to one station at
a time, and came every 6 s at the busiest and every 12 s at one with half its load: full collections of 160 to
330 ms. Each store request left a cycle between its timeout timer and a closure, about 35 objects per token. A
cancelled timer now releases its callback, and saved tokens are untracked. No simulation could have shown this.

## Memory over an orbit

In the first whole orbit (a422787), one host of eight, with 128 satellites, went from 2.5 GB after 10 minutes to 5.1 GB
after 97, and kept most of it when idle. Satellites had 19 to 51 MB each, half of it in the C heap.

I suspected fragmentation, because a simulation showed no garbage. That simulation ran on later code. Microbenchmarks
of route trees, kernels and datagrams between hosts showed no leak, and neither did `mallinfo2` in live satellites after
20 emulated minutes. What pointed elsewhere was the split between the heap and mapped memory: it matched that of KV
rows, and mapped memory cannot fragment. The same simulation at a422787 left 154 `StreamRows` and 369 `RowCopy` objects
as garbage after 24 streams. A copy kept its cancelled timer, the timer kept the copy's method, and a satellite almost
never runs a full collection. The change to timers above had fixed it unnoticed.

| Further change | Effect by itself |
| --- | --- |
| Drop a closed stream's waiting passes, and a cancelled experts step's handles | The same kind of cycle after faults; a test of the first counts the live `StreamRows` |
| `malloc_trim` once a minute | 0.4 to 2.8 MB less in each of five satellites, in one call each |
| Cache 16 antenna assignments instead of 64 | About 1 MB per process (estimated) |

A whole orbit on one host (36210de, measured) then went from 15.7 GB after 12 minutes to 18.1 GB after 48 and 18.8 GB after 96.
The first half is each satellite copying the inherited pages that its roles touch. I did not trace the last 0.7 MB per process.
