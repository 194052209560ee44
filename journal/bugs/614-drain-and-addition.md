# Bug 614: a drain ignored cut links, and the addition of a drained satellite never ended

**Found by** an independent tester, on real processes. With band 0 or one station cut off, a drain of all the others was accepted, and nothing served. `fleet add` of a satellite that was drained before its retirement timed out.

**Cause.** The check judged each node alone, by its process and by `isolate`. The controller gives a drained satellite no role, and the addition did not read the drains.

**Fix.** Drains use the retirement's search for routes, without cut or dropped links, stopped nodes and the stations that the drain would close. An addition of a drained satellite is refused with the command that undoes the drain. So is one that needs a migration without a controller.

| Option | Verdict |
| --- | --- |
| Also count nodes whose links are all cut | It misses cuts of single links, and a partition in which the remaining station sees only drained lanes |
| Use the controller's silent satellites | They lag by 20 to 45 s in both directions, and say nothing of stations |
| End the drain at the addition | `drain --host` covers dead satellites, so it would put one into service on a host under maintenance |

**Cost.** A station with no satellite in view does not count as remaining. On bands, a drained satellite could be added before, and now needs `drain --undo` first.

**Tests.** `test_drain_counts_nodes_without_a_route_as_failed` and `test_addition_of_a_drained_satellite_is_refused_with_the_remedy`. Both of the tester's scripts exit with 0, the first also for a station.
