# Cells

One scheduler placed all streams. On `lumara-10x` it needed 9 cores at 2,000 streams (simulated), because each pass visits every stream and each search for a slot every band.
Cells divide the shell among schedulers that each have as many satellites as `lumara`. **A cell's scheduler now takes 0.27 cores at full load, and 0.48 after the loss of a host** ([simulated](#less-work-per-pass)). The target was 0.5.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Shape | Rectangles of bands and columns, nearly square | Whole bands keep routes long, and a polar crossing takes half of their links (calculated) |
| Where a scheduler runs | In a station's process. The cells take the stations in turn from the last, which has the least load | A process of its own needs a new node role in the launcher, the status and the faults. That was [built later](station-workers.md) |
| Standbys | All stations, in groups of stations divided by cells. Each group waits 1.5 s longer, and stations on the first one's host come last | Otherwise a lost scheduler starts 47 others. A single cell has one group, and so behaves as before |
| Graph | The cell and its neighbors, the border. A station's routes enter there, with delays from one search of the shell per 2 s | A search then visits a ninth of the shell |
| Arrays | By band and column, the cell's alone. By satellite or link, the shell's | Local ids would need a translation of every message. In the profile, the two largest functions on such arrays have 7% |
| Link reports | To the cells of the satellite and of its neighbors | A silent satellite at an edge may have its only reporter in the next cell |
| Silences | Each heartbeat has the cell's. The first cell's scheduler floods their union | A notice replaces the previous one, and a lost region may span cells |
| Moves | Only if a search for a required slot fails. The heartbeat names the stream, and its station reports it to another cell | No scheduler talks to another. The old one keeps the slot until the route has changed |

A satellite that reaches only the border is unusable, but not lost. Near a pole one failed link causes that, and stations would otherwise discard its rows.

The limits were first 110% and 125% of the mean load, and [are now 100% and 110%](#balance). With one limit for both, a near cell would sit at it, and refuse its own sessions' next turns.

## Results

Simulated with `python -m benchmarks.control_simulation --ramp-s 40`, as cores of the busiest scheduler's station, which include its own streams and all broadcasts.
Each is one run on a machine with several times more runnable processes than cores, where equal runs differed by 20%. The last column also has remote replicas, which the others lack.

| Streams on `lumara-10x` | One scheduler | Nine cells | Also longer batches, and no repeated scans |
| --- | --- | --- | --- |
| 998, in the ramp | 6.48 | 0.39 | 0.25 |
| 1,970, in the ramp | 8.98 | 0.49 | 0.32 |
| 2,870, in the ramp | Stopped | 0.91 | 0.48 |
| 3,714, in the ramp | | Stopped | 0.81 |
| 3,495, in the 10 s after it | | | 0.57, and the next 0.49 |

In the last row, 7 requests were refused, and the busiest station took 0.92 cores ([its journal](station-scale.md)).
In the 10 s after the loss of host 0 of 50, which has that station, no node exceeded 0.58 cores, and in the next 10 s none 0.53. Nothing was refused, and the longest gap was 6.2 s.

On `lumara-4x` with 1,600 sessions and a ramp of 20 s, a scheduler took 0.32 cores after the ramp. After the loss of one of 16 hosts it took 0.58 for 10 s, and then 0.47.
The longest gap was 7.5 s. That run refused 60 requests in and after its ramp, and none after the loss. [The refusals](#the-refusals) came from the ramps.

On real processes, `small` with four cells served 8 sessions for 30 s, with 0 of 435 tokens wrong.

The fault seeds `cells` 0 to 59 pass. Of the first 36, 7 lose a scheduler, 12 have two for one cell, 11 move a decoding stream to another cell, and 21 hold slots in two.
None decodes on a replica, so a separate test does.

## Less work per pass

To compare versions, I recorded every call into one cell's scheduler in the simulation, and replayed those calls alone. A digest of all returned placements and offers shows whether a decision changed.

The profile was flat, and 40% of it was the update of a band's groups, 64 to 77 times a second. Each update rebuilt every lane's window and placements, and found its rows twice on arrays of the whole shell.
552b161 keeps what has not changed, finds the rows once on the band's arrays, and skips the streams that a report does not change.

| Recorded scheduler | Passes | Cores before | After | Digest |
| --- | --- | --- | --- | --- |
| `lumara`, with the loss of one of 8 hosts | 2,395 | 0.28 | 0.21 | Equal |
| A cell of `lumara-4x`, with the loss of one of 16 | 690 | 0.26 | 0.21 | Equal |

Both versions ran side by side, once, on shared cores. The parts were not timed separately. The arrays of prefill and of the memory budget still cover the shell.
Most of the gain in the table below is not from this change: a scheduler now has [its own process](station-workers.md), and was about 40% of its station's CPU before.

| `lumara-10x`, `--ramp-s 40`, simulated once each | Busiest scheduler, before | At ece3820 | Transactions per token, before | At ece3820 |
| --- | --- | --- | --- | --- |
| The end of the ramp | 0.72 cores | 0.49 | 1.16 | 1.18 |
| The 10 s after it | 0.51 | 0.30 | 1.10 | 1.12 |
| The 10 s after the loss of host 0 | 0.57 | 0.38 | 1.29 | 1.21 |
| The next 10 s | 0.43 | 0.32 | 1.25 | 1.13 |

At af27726, with the default ramp of 60 s and `--steady-s 20 --loss-s 20`, the benchmark passed in its one run. Nothing was refused. The busiest scheduler took 0.27 cores after the ramp, 0.48 in the 10 s after
the loss of host 0, and then 0.31. Transactions were 1.07, 1.14 and 1.08 per token. In the ramp's last 10 s, which the limit does not cover, one scheduler took 0.58. No other host's loss was run at this size.

## Transactions after the loss of a host

A lost host can take all links of another station, whose streams are then delegated. Counting the transactions by their keys showed two causes, on `lumara-4x` with one of 16 hosts lost:

| Cause | Per token, in the first and the next 10 s | Change | After it |
| --- | --- | --- | --- |
| A follower read each token from the store | 0.14, 0.11 | 3798f2a: the announcement of a save has the saved values. A follower reads only after a gap, for large values, and for the last token | 0.04 in the first 10 s, which have the resumes' reads |
| Each settlement tried to remove the pending usage of every stream, and failed for those that had saved another token | 0.06, 0.06 | 0685b9f: it skips those with a save in the last second | The steady total fell from 1.10 to 1.06, in runs with different ramps |

I first removed pending usage only once it had nothing new to count. That needs no clock, but delays every removal by a round, and four tests require one round.

## The refusals

Each refusal was logged with its station, its cell and the caller. The ramps of 20 and 40 s start 80 and 100 streams a second, where `chat` starts 17 and 42.

| Cause | Evidence | Change |
| --- | --- | --- |
| The prompt limit, as designed | A mock prompt takes 2.7 s and a full cell admits 32, so four cells take 48 a second and nine 108 (calculated). All four cells' loads were 0.98 to 1.12 | None. With a ramp of 30 s or `chat`'s 95, `lumara-4x` refuses nothing |
| A prompt followed an offer that was up to 0.5 s old, and waited in that cell until its 3 s had passed | 8 of 23 refusals on `lumara-10x`, while other cells were at 0.73 to 0.84 | ece3820: it moves to a cell with room |
| A cell divided its room equally among all stations, although reports take longer the more cells there are | The other 15 were in the busiest station's queue | ece3820: it divides by the stations per cell |

With both changes, and the stations' workers, the ramp of 40 s on `lumara-10x` refused 6 instead of 23. That of 20 s on `lumara-4x` refused 58 instead of 67. The benchmark now fails on any refusal.

## Balance

The two cells nearest to the busiest stations stay at the limit. Simulated on `lumara-4x` with `chat`'s ramp, once each, 25 s after it:

| Limits for a new session, and for a cached prefix | Streams by cell | Pipelines by cell |
| --- | --- | --- |
| 110% and 125%, plus 16 streams | 275, 289, 361, 360 | 6.5, 6.5, 4, 4 |
| **100% and 110%,** plus 16 | 309, 312, 333, 331 | 5.5, 5.5, 5, 5 |

The mock has no queues, so the gain in first tokens was not measured, and neither was the cost of the longer routes.

## One cell is unchanged

The clients' token times were hashed before and after the division, in 10 band seeds and 3 replica seeds. Two differed.

- Seed 3 showed a real change: the stream count in a message made a repeated placement look new, so it was sent again. The count is now added after that comparison, and the seed is equal.
- Seed 6 truncates payloads at random, and the longer messages change those draws. Without truncation it is equal.

The later changes for speed were not hashed.

## Wrong guesses

- **That the shell's arrays would dominate.** The profile was led by work per pass and stream: the comparison of placements (11%) and the scan of rows to release, once per report (9%). Both now skip repeats.
- **That a cell would cost as much as `lumara`.** With 48 stations some report arrives in every batch: the profiled scheduler ran 44 passes a second. Requirements now wait up to 100 ms at the station and at the scheduler,
  which adds up to 160 ms to a first token (calculated). A changed link report still starts a pass within 20 ms.

## Limits

- A cell whose neighbors are cut off from a station by failed links, and not by silent satellites, believes that the station reaches it.
- A cell wholly inside a lost region has no reporter. Stations avoid it, but its streams move only after their timeouts.
- While a stream moves between cells, its old lane gets no new groups. It slides on the fallbacks that it has.
- On [real machines](scaling.md#lumara-4x-with-cells-on-real-machines), one starved host's trouble is not confined to its cell.
