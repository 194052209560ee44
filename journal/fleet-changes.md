# Adding and retiring satellites while serving

## Problem

`dead_satellites` was a constant in every node, so a launch or a deorbit meant a new deployment and a stop of every host. Five parts read it: the launcher, the routes, the neighbor probes, the scheduler and the controller.

## Design

One record in the store gives a satellite one of four states, and overrides the scenario.

| State | Process and routes | Bands | Fixed lanes | Ends when |
| --- | --- | --- | --- | --- |
| `joining` | Yes | Counts as drained | Counts as failed until its first report. Its lane then returns to its home layout | Its host sees that it has its committed plans' blocks |
| `added` | Yes | Serves | Serves | |
| `retiring` | Yes | Drained | Its lane closes, and is repaired | Any host sees that no stream depends on it |
| `retired` | 2 s more | Lost | As `retiring` | |

A request only writes the first state. Every launcher follows the record, so the change outlasts its requester. The copy, the migration and the drain are the existing ones.

| Question | Rejected option | Built |
| --- | --- | --- |
| Where the change is kept | An endless `kill` fault. Node code must not see faults, and a restart forgets them | The store, which backups copy |
| Which key | The drains'. `drain --undo` clears it, and so does the leader if it is damaged | Its own. A launcher replaces a damaged value with its copy |
| How routes learn | The `OutageNotice`. It exists only on bands, cannot revive a satellite, and floods every 5 s while it names one | One flood per revision, repeated on a link that comes up, and in the reply to a report with an older revision |
| How a restarted satellite learns | From its launcher, which would bypass its links | From that reply. It reports at once if the scenario has dead satellites, since it has no route to added ones |
| A joining satellite of a fixed lane | Drained, as on bands. The controller gives a drained node no role, so it would never join | An ordinary recovery |

The first placement still depends on the scenario alone, so the deployment's id and its epochs outlast a change.

## Results

Measured once each on real processes from clients with 3 or 4 sessions, every state digest compared with the reference. The machine was overloaded (p99 lateness of 27 to 250 ms on the large cluster), so the times are upper bounds.

| Cluster | Change | Bands | Fixed lanes |
| --- | --- | --- | --- |
| 32 satellites, 4 layers, three launchers with etcd | Add 2 | 5.0 s | 8.3 s |
| | Retire 1 with a stream | 6.5 s | 4.8 s |
| 160 satellites with `lumara`'s sizes, one launcher | Add 1 | 62 s for 2.8 GB | 22 and 48 s for 0.7 GB |
| | Add a plane of 32 | 79 s for 93 GB | 34 s for 27 GB |
| | Retire 1 with a stream | 3.4 s | 5.5 and 6.3 s. The lane reopened after 29 s |
| | Retire 32 | 6.0 s | 3.2 s, for whole lanes |

No connection ended early in any of them. The longest gap between tokens was 0.15 s on the small cluster, and 1.6 s on the large one.
An addition on bands is at the transfer's limit: 2.8 GB at 40% of one link takes 57 s (calculated).

The check of a retirement takes 0.08 s of CPU for `lumara`, and 7 s for `lumara-10x`, so it runs in a thread.

On both layouts, changes also completed with the leading controller killed, with three concurrent requests at three hosts, and with the requester's host killed while its satellite joined. A satellite of a lost host could be retired, and did not start with that host.

A tester who wrote none of it then changed the fleet of `small` with 4 layers under four streams of the `openai` package, on one launcher. No stream failed, every token was right, and the longest gap was 3.7 s.

| Change, measured on real processes | Faults meanwhile | Bands | Fixed lanes, two runs |
| --- | --- | --- | --- |
| Add 2 | A paused store, and a wipe of one of them | 23 s | 12 s |
| Retire 1 with a stream | A killed leader, and a pause of that satellite | 3.5 s | 3.1 and 6.5 s |
| Add it again | Its isolation | 19 s | 12 s |

## What went wrong

- A restored cluster with a retired satellite never became ready. The record was right, and [the route search was not](bugs/avoided-target-empties-routes.md).
- After a restore, fixed lanes start from their first placement, so an added satellite was listed as `relay_only` until its lane had migrated again. The list now counts home layouts.

## Limits

- No band is created while serving. Satellites of a ring that the first placement omitted only relay.
- A fixed lane closes before it is repaired. A retirement that touches every lane, such as a whole plane, is refused and must be split. A cluster with one lane can retire only satellites outside it.
