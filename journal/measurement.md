# Measuring at the client

## Problem

The headline is the p99 of gaps of 200 to 800 ms, taken by one Python process that reads up to 6,000
tokens/s. A pause of that process lengthens a gap in every stream at once, so it lands directly in the
tail. The simulator has to give comparable figures, and a whole orbit (2.7 million tokens) has to be
verified token by token.

## One client for both drivers

The session logic is a callback state machine over a small transport interface: a clock, create and
resume. One transport is aiohttp, and the other calls the simulated stations' stream managers. Coroutines
would read better, but would need an event loop in virtual time; that was not built. The simulated
transport sends its keep-alives from inside the station, so a paused station is silent in both drivers.

## The garbage collector was the largest error

Measured on real processes: four mock stations wrote their send time into each chunk, and the client read
1,600 streams at 6,400 tokens/s (96,000 tokens). Other work shared the 32 cores, with a load average of 8
for the first two rows and up to 75 for the third, so only the pause column, which is thread CPU time,
compares cleanly. Two runs each; that is fewer than a speed claim needs.

| Collector | Longest pause (ms) | Timestamp delay p50 (ms) | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Default | 244, 192 | 0.14, 0.14 | 154, 88 | 255, 193 |
| `gc.freeze()` after the imports | 70, 66 | 0.14, 0.14 | 8.3, 2.9 | 51, 46 |
| No full collections (chosen) | 16, 16 | 0.19, 0.23 | 76, 8.5 | 112, 16 |

The first guess was that parsing would be the limit. It was not: the client used 0.32 to 0.41 of a core.
A full collection walks the objects of NumPy, SciPy and Numba, and after a freeze still those of 1,600
connections. Without full collections, five cyclic objects per connection stay uncollected until the run
ends. The delay of 76 ms came with no pause above 16 ms, so it was probably the host's scheduler. No
setting removes that, which is why each report states the lateness of the client's own timers.

Building a request, chat template included, blocks the loop for 0.4 ms at p50 and 3.5 ms at p99
(measured, 300 turns), so it stays on the loop.

## A whole orbit

Each request is one line with parallel lists, written when it ends, so the client holds only open streams.
Measured on a synthetic history of 2.71 million tokens: the file is 170 MB, and reading it, the three
structural checkers, the figures and the chart data took 5.1 s, at a peak of 1.6 GB. The reference decoder
took 61 CPU seconds for 67,759 output tokens of `chat` turns with their prompts, so an orbit needs about
2,400 CPU seconds, or 2 minutes at the observed 19 busy cores (calculated). Every token is checked.

A second check used a history of 2.69 million tokens with 26,000 traces and 8,192 plans (347 MB). Reading took
4.5 s, the structural checkers 11.5 s, and figures and charts 2.8 s, at a peak of 2.3 GB (measured, CPU time).
The reference decoder took 0.98 ms of CPU per output token without shared prefixes, which is at most 6 minutes
on 8 cores (calculated).

The client itself read 3.1 million tokens of `chat` from a mock cluster at 25 times the real rate (measured). Its
memory rose from 259 to 294 MB, and neither its CPU time per token (70 µs) nor its pauses grew. The pauses came
from an unexpected source: every 5 s it decoded the 900 kB body of `GET /status`.

| Status sample | Decoding (ms) | Collections per 580 s | Longest collection (ms) |
| --- | --- | --- | --- |
| All fields | 7 to 10 | 1,200 | 16 to 24 |
| Only the sampled fields (chosen) | 1.7 | 170 to 230 | 16 to 19 |

## Where a definition was open

- An error in the middle of a stream makes the request a miss in the on-time share, even if it resumes in
  time. Each refused attempt at a turn is a miss of its own.
- An accepted request without a token counts in the time to first token with its wait so far. Leaving it
  out would reward starving long prompts.
- The pause between turns has only a mean in the requirements. Its sigma is 0.5.
- The client records what arrives and filters nothing. A client that dropped duplicates would hide them
  from the checker.
- "Acknowledged tokens never change" cannot fail in a history that reads each token once, so the run ends
  by reading up to 256 streams again at other stations. Replays during the run would add store load that
  the main job does not have.
- Idempotency keys have a random prefix over HTTP. With keys derived from the seed, a second run against
  the same cluster would measure replays of the first.

## Checks that could not fail

The first verifier had two results, "violated" and "holds", so a history without evidence held. `chat` requested no
traces, and promise 3 was then only "the epoch exists". Each promise now has a count of checked tokens, and is
`not_checked` at 0.

| Question | Options | Choice |
| --- | --- | --- |
| Does an unchecked promise fail the run? | Always: then every run without `--baseline` fails. Never: then deleting the replays passes | Only if the client should have had the evidence. Traces and baselines are the user's choice, and replays are not |
| How many traces? | All: 2 to 3 kB per token on links, in the store and in the history. A share: a short run may draw none | 1% of `chat`'s requests, plus the first. The draw for it already existed, so no other draw moved. Tracing every request added 0.1 ms at p50 and p99 (simulated: `strip`, 6 sessions, 349 tokens) |
| A run in which no stream completes, such as `single` | Replay nothing; replay all unfinished streams, which restarts up to 400 prefills | Replay 4 of them, up to their acknowledged length |
| Which baseline is comparable? | List the keys that must agree, which is how the placement and the board were missed | List the 4 keys that may differ |

### A run that serves nothing

Simulated on `strip` with 6 sessions, with plane 1 killed for good at 25 s of 150: no token arrived after the fault, and
all four promises held. Three requests sat in "prefill" beyond their allowance without an error, and the others got errors
and resumed. Promise 4 allows both, as far as a client can see.

- A limit per request on the wait for a first token was rejected. A prefill may queue behind others for minutes and still
  make progress, so the limit would fail correct runs under a surge or on a slow baseline.
- Failing on any 10 s without a token was rejected too: a workload that pauses the store for 25 s asks for just that.
- Chosen: an outage is an interval without a token for anyone, in which a request waited for 10 s plus its on-time
  allowance. The run fails if the last outage never ends, or if outages take over half of it. This is a failure of the run
  and no violation, so the fault seeds, whose faults may outlast the workload, do not see it.

One station that hangs while the others serve still passes. It shows in the on-time share, and as a count of overdue
prefills beside promise 4.

## Stale machine code

mypyc and Numba both inline constants of imported modules, and both caches were keyed on a module's own source. An
experiment that changed `MAX_LATENESS_S` therefore measured the old value in compiled importers.

| Key | Result |
| --- | --- |
| A list of dependencies | Goes stale itself, silently |
| Every file of the package | Right, but each edit anywhere recompiles the kernels |
| The globals that a function reads | Misses the operator overloads of `simd.py`, which no function names |
| The import closure (chosen) | Right for both compilers. A regular expression finds the import statements, and only those are parsed |

The digest is part of Numba's cache file names, and not its source stamp. With a stamp, Numba writes the new index before
it overwrites the old data file, so a second process could load the old code in between (read in its source, not observed).
`NUMBA_CACHE_LOCATOR_CLASSES` would be the public hook, but child processes inherit it, also those of another release.

## Known weaknesses

- A stream counts as affected by a fault if a gap near it exceeds 1.5 times the median. Ordinary queueing
  passes that test too: in a simulated run on `small`, a fault that was never injected "affected" three
  streams, with gaps of up to 320 ms against a median of 188 ms. The threshold also misses streams whose
  failover was nearly free. Read the resume gaps, not the count.
- The 5 s silence timeout cannot apply before the response headers, because a station may queue a request
  for 10 s without sending a byte. A POST to a paused station therefore costs 12 s; that run had a time to
  first token of 12.7 s.

## Details of the workloads and figures

- Each session has its own random generator, so its turns do not depend on how fast the cluster answers. A new prompt is at most three quarters of the context limit.
- A refused session offers its turn again after 1 to 1.5 times `Retry-After`.
- A client cannot tell whether a first prefill makes progress, so only the verdict limits that wait. `resume_or_refuse` is not checked if an overdue connection in an outage got no error.
- One interval of `compare` in 20 excludes 0 by chance.
- A token takes about 60 bytes of history, and verifying a whole orbit of `chat` takes 2.3 GB (measured).
