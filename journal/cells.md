# Cells

One scheduler placed all streams. On `lumara-10x` it needed 9 cores at 2,000 streams (simulated), because each pass visits every stream and each search for a slot every band.
Cells divide the shell among schedulers that each have as many satellites as `lumara`. **A cell's scheduler now takes up to 0.58 cores at full load, and so still misses the target of 0.5.**

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Shape | Rectangles of bands and columns, nearly square | Whole bands keep routes long, and a polar crossing takes half of their links (calculated) |
| Where a scheduler runs | In a station's process. The cells take the stations in turn from the last, which has the least load | A process of its own needs a new node role in the launcher, the status and the faults. It was not built |
| Standbys | All stations, in groups of stations divided by cells. Each group waits 1.5 s longer, and stations on the first one's host come last | Otherwise a lost scheduler starts 47 others. A single cell has one group, and so behaves as before |
| Graph | The cell and its neighbors, the border. A station's routes enter there, with delays from one search of the shell per 2 s | A search then visits a ninth of the shell |
| Arrays | By band and column, the cell's alone. By satellite or link, the shell's | Local ids would need a translation of every message. In the profile, the two largest functions on such arrays have 7% |
| Link reports | To the cells of the satellite and of its neighbors | A silent satellite at an edge may have its only reporter in the next cell |
| Silences | Each heartbeat has the cell's. The first cell's scheduler floods their union | A notice replaces the previous one, and a lost region may span cells |
| Moves | Only if a search for a required slot fails. The heartbeat names the stream, and its station reports it to another cell | No scheduler talks to another. The old one keeps the slot until the route has changed |

A satellite that reaches only the border is unusable, but not lost. Near a pole one failed link causes that, and stations would otherwise discard its rows.

The limits of 110% and 125% of the mean load were chosen by reasoning, and not compared with others. With one limit for both, a near cell would sit at it, and refuse its own sessions' next turns.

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
The longest gap was 7.5 s. That run refused 60 requests in and after its ramp, and none after the loss. The cause of the refusals was not examined in either run.

On real processes, `small` with four cells served 8 sessions for 30 s, with 0 of 435 tokens wrong.

The fault seeds `cells` 0 to 59 pass. Of the first 36, 7 lose a scheduler, 12 have two for one cell, 11 move a decoding stream to another cell, and 21 hold slots in two.
None decodes on a replica, so a separate test does.

Next: `record_requirements` and `choose_workers` still visit the streams that have not changed, and had 18% of the profile without the scan of rows.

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
- No real satellites have run more than a small shell with cells.
