# One protocol version

## Problem

Messages had no version, so every upgrade stopped all hosts. Another release was detected only if the launchers' state happened not to decode ([the bug](bugs/host-of-another-release.md)).

| Option | Verdict |
| --- | --- |
| A version in every frame | Not built. It costs bytes on every link, and a node that sees another one can only drop the frame |
| Negotiation between adjacent versions | Not built. Each message would need two forms, also in the compiled loop |
| A digest of the schemas, computed at the start | Not built. It refuses a harmless rename, misses a change of meaning, and cannot be named in a changelog |
| One number, compared by the launchers before they start a node | Built |

Two fields of the launchers' reply never change, and are decoded first. A request that does not decode gets those two, where it got the 403 of a wrong cluster key.
The number is also in the configuration's digest, which is all that earlier releases compare, and in the key of the nodes' datagrams.

## The pin

A test holds a digest of each struct that leaves a host, and of the constants of each binary layout. Launchers also compare the scenario and the first placement, so a new default or a better planner
separates releases just as a message does. The pin therefore has the settings of `lumara`, and the first plans of `small` in both layouts. It cannot see a change of meaning, the keys of the store, or a plan that differs only for another scenario. Launchers still refuse the last.

## Results

Measured once per layout on real processes: 32 satellites, three launchers with etcd, and three sessions of the resuming client. The two releases were one source with two release numbers, because no second release has a version yet.

| | Bands | Fixed lanes |
| --- | --- | --- |
| SIGTERM to exit, for each of three hosts | 2.5 to 4.8 s | 2.1 to 2.7 s |
| Start to `ready` | 8 to 16 s | 13 to 22 s |
| Streams, all complete and equal to the reference | 72 | 177 |
| Connections refused by a stopped or drained station, and retried | 14 | 46 |
| Connections that ended with `generation_stalled`, and resumed | 1 | 0 |
| Longest gap between tokens | 1.9 s | 2.2 s |

A client that does not resume sees those errors, unless it uses the gateway. A host with the next version exited with the procedure, while the others served.
