# How a pair of satellites shares a stage

## Problem

One token is 0.94 s of board time on `lumara`, so 800 ms needs two boards on one token. A layer then has two
exchanges across a link that is down in 5% of snapshots and always near the poles. Either member may also die
between any two exchanges. The protocol had to make all of that cheap, and never wrong.

## Options

The figures in this table are calculated, per layer, at a cross-plane delay of 2.5 ms.

| Option | Healthy | Link down | Why not |
| --- | --- | --- | --- |
| Whole layers on one satellite | 28.4 ms | 28.4 ms | Kept as the `alternate` mode, which wins on `lumara-fast` |
| Each member holds half of the weights and rows | 19.2 ms | 37 ms over the detour | A lost member loses rows, so it needs a third satellite as a mirror |
| Three satellites in a row, with the middle one as a hub | 16.1 ms | | 306 usable triples for about 330 streams: queueing would take the gain |
| An in-plane neighbor replaces the partner while the link is down | 19.2 ms | 23.2 ms | That neighbor has no rows, and its own stage is busy |
| **Each member holds everything, and can finish alone** | 19.2 ms | 28.4 ms | Chosen |

## Decision

Both members hold all blocks and all KV rows of the stage. The rows of a member's head groups travel with its
partial sum, so mirroring costs no frame while the link is up.

Because every way of computing a step gives the same bits, the members need no agreement. Each picks a role from
what it sees: sharded, solo or standby. If both pick solo, the next stage drops the second result. If both wait,
a probe after 200 ms makes one of them solo. A satellite's death is the same case as a lost frame.

Three details mattered.

- **Solo passes alternate between the members.** With one solo member, a stage takes 114 ms, and 8 streams need
  8 x 114 = 912 ms (calculated). With both, a stage without its link has more throughput than with it. The
  parity comes from a counter that the head stage puts in each pass. A hash of the stream id would give
  neighboring passes the same member half of the time.
- **When the link fails within a stage, only the primary changes role.** The other member stays sharded. If the
  primary had already finished, its last share arrives over the detour and the other member finishes too. My
  first design made that member a standby, which would have left its counterpart in the next stage without input
  for 200 ms.
- **The lane has no leader.** The head stage starts the next pass under a credit from the station, and the
  station restarts a stalled run. A leader in orbit would have needed its own failover.

Prefill chunks always alternate, with a mirror after each layer. That uses both boards with no exchange on the
critical path.

## Result

Simulated on `strip` with 49 sessions, seed 0, 220 s: p50 / p99 was 957 / 1,027 ms with whole layers (`pipeline`)
and 708 / 807 ms with sharded pairs, before the overlap of [overlap.md](overlap.md).

## Wrong guess

I assumed that both members always have the same pass header. With a per-pass overlap flag they can differ after
a duplicate, and shares with different unit ranges were joined. The fault simulation found it
([failover.md](failover.md)). A share now names its split.

## Gaps of 3 s after a satellite's loss

With contexts of 1,500 tokens and one random satellite killed every 2 s (59 kills, 56 streams, measured on eight
hosts), 9 gaps exceeded 2 s. Nearly all were close to 3 s.

- **First guess:** during a migration both members wait for the newest rows, both withdraw, and the station
  restarts the run. A test in virtual time reproduces that, and a member now keeps its visit during a copy. The
  measured run still had 6 such gaps.
- **Second cause:** fault seed 772 crashed on shares of different sizes. The first stage fed its prompt from the
  run's latest request, and a repair request lists generated tokens too. A live position was admitted again as a
  prefill chunk, at background priority. The first stage now keeps the request that started it. Later
  measurements are in [failover.md](failover.md).
