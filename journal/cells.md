# Cells

One scheduler placed all streams. On `lumara-10x` it needed 9 cores at 2,000 streams (simulated), because each pass visits every stream and each search for a slot every band.
Cells divide the shell among schedulers that each have the work of `lumara`'s. RESULT_SENTENCE

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Shape | Rectangles of bands and columns, nearly square | Whole bands keep routes long, and a polar crossing takes half of their links (calculated) |
| Where a scheduler runs | In a station's process. The cells take the stations in turn from the last, which has the least load | A process of its own needs a new node role in the launcher, the status and the faults. It was not built |
| Standbys | All stations, in groups of stations divided by cells. Each group waits 1.5 s longer, and stations on the first one's host come last | Otherwise a lost scheduler starts 47 others. A single cell has one group, and so behaves as before |
| Graph | The cell and its neighbors, the border. A station's routes enter there, with delays from one search of the shell per 2 s | A search then visits a ninth of the shell |
| Arrays | By band and column, the cell's alone. By satellite or link, the shell's | Local ids would need a translation of every message. In the profile, functions on such arrays have about 7% |
| Link reports | To the cells of the satellite and of its neighbors | A silent satellite at an edge may have its only reporter in the next cell |
| Silences | Each heartbeat has the cell's. The first cell's scheduler floods their union | A notice replaces the previous one, and a lost region may span cells |
| Moves | Only if a search for a required slot fails. The heartbeat names the stream, and its station reports it to another cell | No scheduler talks to another. The old one keeps the slot until the route has changed |

A satellite that reaches only the border is unusable, but not lost. Near a pole one failed link causes that, and stations would otherwise discard its rows.

The limits of 110% and 125% of the mean load were chosen by reasoning, and not compared with others. With one limit for both, a near cell would sit at it, and refuse its own sessions' next turns.

## Results

RESULTS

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
