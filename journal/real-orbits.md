# Real orbits

The planner and the node ids assumed a Walker grid with fixed neighbors. The published element sets of January 2027 break both assumptions.

| Fleet | Element sets | Used | Planes | Cross-plane pairings that end |
| --- | --- | --- | --- | --- |
| OneWeb | 651 | 645 | 12 of 50 to 61, with gaps from 0.4° to 8.3° | About 150 per orbit |
| Iridium NEXT | 80 | 66 | 6 of 11 | None |

## Choices

The alternatives in this section were calculated, and not built.

- **Unequal planes.** Cutting each plane to the smallest would keep the id arithmetic, and discard 45 working satellites of OneWeb. Ids are now
  consecutive, and the planner's grid is a subset of them.
- **No horizon.** A precomputed plan ends, and a week of OneWeb at 15 s is 26 million SGP4 calls. Each node derives an interval when it needs it,
  in 1.9 ms (measured). The price is that every pair of adjacent planes' satellites is a possible link: 32,245, of which about 1,110 are scheduled.
  The failure draws over them are a third of the 14 s that `plan` takes under a profiler.
- **Matching.** Mutually nearest neighbors are ambiguous where planes are offset by half a slot. A least-squares assignment shifts a whole plane consistently.
- **Rings along the planes.** A ring across sliding planes would lose its own links. Along a plane, only the hop between rings grows, and a shift by one
  slot moves one satellite's weights.

## Re-placement on OneWeb

Simulated, with Lumara's boards and stations, 5% of links down, 16 sessions with the turns of `chat`, 600 s and one seed. A slot takes 10 hours to slide, which was
too long to simulate. The run therefore starts two days after the epoch, with the epoch's placement, and the controller makes up two days of shifts under load.
In the first three rows, all of about 13,500 tokens per run equal the reference. The last row has no recorded verification.

| Re-placement | Lanes avoid the poles | p99 ITL | Longest stall | Restarted runs | Refusals | Weights moved |
| --- | --- | --- | --- | --- | --- | --- |
| No | No | 642 ms | 13,263 ms | 10 | 4 | 0 MB |
| Yes | No | 608 ms | 1,005 ms | 0 | 0 | 50,872 MB |
| No | Yes | 629 ms | 4,794 ms | 2 | 0 | 0 MB |
| Yes | Yes | 612 ms | 4,271 ms | 2 | 0 | 53,162 MB |

The wrong guess was that rings along the planes can ignore the poles. Their own links last, but above the latitude limit any two failures cut off the arc
between them. The decode timeouts of the first row coincide with such partitions in the failure draw. The scheduler now gives no home to a pair that will have no link out of its ring.

One seed does not separate the rows' longest stalls from chance. A pair can still be cut off, and p99.9 stays near 1 s.

## Real processes

Measured on 2 cores that other work shared, so both runs were host-limited, with 6 sessions for 200 s.

| Fleet | p50 / p99 ITL | Wrong tokens |
| --- | --- | --- |
| Iridium NEXT. Its links of up to 14.5 ms are too slow for pairs | 988 / 1,084 ms | 0 of 817 |
| Two planes of OneWeb, on fixed lanes because they would form only one band | 943 / 1,003 ms | 0 of 862 |

The 7,015 contacts of one orbit of `lumara` are the same as before, and take the same CPU time to list.

## Planes and shifts

The seam is a gap between planes that is 1.5 times as wide as any other. A link is scheduled for 15 s if it has line of sight, and is within the latitude limit, at both ends of that time.
OneWeb's rings drift apart by a slot in about 10 hours (calculated), and a token crosses that distance twice. The first placement is aligned at the epoch, so after a much later start the rings catch up one slot at a time.
