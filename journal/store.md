# The store's back ends

[Store ids](store-id.md) have since replaced the generations, the omission of a host and the restore in place that this file describes.

## Problem

A token's save is on its path to the client, so the variance of the save is added to ITL. The largest
planned load is about 6,000 tokens/s from 12 stations, half of it from one. Each request costs an emulated
50 ms, and requests may overlap.

## When a station sends a request

One request at a time per station would add 0 to 50 ms to each token (calculated), a quarter of the p99
target of `lumara-fast`. That was not built. Stations overlap requests, send at once after an idle
period, and otherwise keep a minimum interval between requests.

Measured on real processes: 12 client processes with Poisson arrivals, one conditional write per token,
no emulated round trip, latency from arrival to reply. Each row is one run of 4 s on a 32-core host
whose load average rose to 42 from other work, so only large differences mean anything.

| Back end | Tokens/s | Interval | Requests/s | p50 / p99 (ms) | Server cores |
| --- | --- | --- | --- | --- | --- |
| SQLite | 600 | 2 ms | 503 | 7 / 22 | 0.3 |
| SQLite | 6,000 | none | 6,102 | 25 / 168 | 0.5 |
| SQLite | 6,000 | 2 ms | 2,544 | 29 / 83 | 0.4 |
| SQLite | 6,000 | 5 ms | 1,757 | 22 / 54 | 0.4 |
| etcd | 600 | 2 ms | 488 | 15 / 41 | 1.8 |
| etcd | 6,000 | none | 6,406 | 38 / 1,298, and 9,874 failed requests | 7.7 |
| etcd | 6,000 | 2 ms | 2,543 | 9 / 108 | 7.8 |
| etcd | 6,000 | 5 ms | 1,780 | 11 / 38 | 6.8 |

An earlier run of the last three rows, at a load average of 6, gave 18 / 1,536, 7 / 60 and 9 / 21 ms, with
13.6, 9.6 and 8.5 cores and no failure.

One request per token overloads etcd. At 6,000 tokens/s, 5 ms has a better tail than 2 ms in all three
comparisons. The main job runs at a tenth of that rate, where the interval only adds delay, so it is 2 ms
(`COALESCING_INTERVAL_S`). 5 ms was not measured at the lower rate.

The SQLite server has no timer: it blocks during a sync, and what arrives meanwhile is the next group.

## The etcd client

The first client used etcd's JSON gateway through aiohttp, which the project already depended on.
[gRPC](store-throughput.md#grpc-0af0f2e) has replaced it.

A group of independent transactions is one etcd request with nested transactions. etcd evaluates all
their conditions before the first write and rejects a key that is modified twice, so the client starts a
new request at each dependency. A test compares both back ends with a sequential model.

**Wrong guess: the quota applies to nested writes.** The full-disk test wrote 60 MB to etcd 3.4.23 with a
quota of 1 MB and got no error. Each request that writes now has one top-level put as well, and the test
gets "database space exceeded". Deletions have no such put, so retention can still free a full store. That
put now also carries the store's revision (below).

The client repeats a call only if the connection was refused. After a timeout, a repeated
compare-and-swap could fail because of its own first attempt, and report that it did not apply.

Measured, time from the leader's fault to the next confirmed write: 1.64 s after SIGKILL (both of two
runs) and 1.56 s after SIGSTOP (one run). The call timeout of 1.5 s dominates both.

## Restarting an etcd member

Raft assumes that a member never forgets what it acknowledged, and a member cannot detect that its disk
was rolled back.

**First design (8b50e60).** If the others had a quorum, a member was removed, discarded its data and returned as a
learner. With about 75,000 keys it served after 0.44 s and 0.45 s (measured). Otherwise it started from its data.
Both halves lost data or service, shown on real processes by `tests/store/test_cluster_disks.py`:

- Without a quorum, a lagging member and an empty one elected each other. A saved stream was a 404.
- During a rejoin there were two voters. The loss of one ended the quorum for good.

| Option without a quorum | Outcome |
| --- | --- |
| `--force-new-cluster` on the best member | Not built. It drops entries beyond the commit index on disk, and etcd does not sync that index, so it can drop confirmed writes. It also leaves a single voter |
| Compare revisions through etcd's API | Impossible: a member serves no client before it has had a quorum, and `raftIndex` is the commit index, not the end of the log |
| Start any two and let Raft decide | The first design. The pair's new term then outranks the third, longer log |
| Trust a disk whose files did not change since the process ended | Not built. It proves nothing after a restart of the launcher |
| Read the three write-ahead logs, and let only the most advanced be electable | Chosen |

The last needs no new mechanism in etcd. A member can join with an empty disk under its old id, it then cannot
campaign, and it grants its vote. Only one member at a time may do that: two that had each copied a part of the log
could elect each other. A file lock that etcd inherits shows who runs. The cost is a reader for etcd's log format of
about 90 lines, which took 0.11 s per segment (measured, 14,000 entries).

With a quorum, the same empty start replaces the learner. A linearizable read at each of the two others proves that
both hold whatever the member once acknowledged. The leadership is then moved, because a leader never resends
acknowledged entries, and etcd panics at a commit index beyond its log. Membership never changes. Starting from the old
data would save the copy, but a damaged database or a log of another history would then need detection. The old
data is kept until the member has caught up.

Measured on real processes, etcd 3.4.23, 4 shared cores, 153,599 keys of 500 bytes, four writers:

| Event | Time until all members serve | Slowest write meanwhile |
| --- | --- | --- |
| One member restarts, 6 runs | 1.4 s three times, 6.3 s three times | 0.05 to 0.14 s |
| All restart, one of them wiped, 3 runs | 8.9 to 9.7 s | |

The extra 5 s was not traced. It resembles etcd's timeout for a lost proposal at start. 24 seeds of three rounds
each, with random old, empty and wiped disks and orders of return under writes, lost no confirmed key. On `small` under
load, two seeds of six rounds gave two members, two stations and both controllers an old or empty disk at once. All 393
finished streams replayed unchanged.

**Wrong guess: an empty member can always join.** When one member of a new cluster started first, its bootstrap
entries made it the most advanced, and the next one failed for ever with "incompatible with current running cluster".
etcd needs a decided cluster version, which takes an election. Tests on one host had passed by starting all three at
once; the test with three hosts found it. Until the version is decided, the second member starts from its own disk.

**Wrong guess: a random delay separates two members that lock together.** The [promise check](promise-check.md) twice saw service
return after 18 and 24 s. I reproduced it on an idle `small`, with two wiped members that return before the current one, and read
`/proc/locks` every 20 ms. Both members locked within 0.1 s of each other, held their locks for 1.5 s, released them, and repeated
that up to seven times. The current member accepts connections but answers none before it has had a quorum. So each check of the peers
took the call timeout of 1.5 s, which began for both members when that member started, and a delay of 0.1 to 0.3 s hardly exceeded the
time between reading the locks and acquiring one. The peers were checked in the order of their indexes, so this needed `store-0` to be
the current member: otherwise a refused connection came first.

Measured on real processes, with three or four clusters on 4 cores, from the return of the current member until all three run:

| Code | Current member | Rounds | Median | Longest |
| --- | --- | --- | --- | --- |
| Random delay | `store-1` or `store-2` | 32 | 1.6 s | 8.8 s |
| Random delay | `store-0` | 16 | 9.0 s | 24.6 s |
| The lower index keeps its lock | `store-0` | 16 | 6.0 s | 7.5 s |
| Random delay, and both peers are checked at once | `store-0` | 16 | 1.4 s | 1.9 s |
| Both changes, and a constant delay | `store-0` | 16 | 1.5 s | 1.6 s |

The concurrent check gives most of the time, but leaves a race that can repeat without a bound. With the priority, one collision always
decides. A test forces the two starters into lockstep. Letting the lower index keep its lock at all times would avoid even
the first collision, but a starter that is paused, or that is no voter, would then block the other member. That was not built.

**The price is availability.** With one host down, a second member that restarts waits for that host or for
`--accept-stale-store`. It also waits while a member that is behind is paused, unless its own log is the most advanced.
The running member's commit index could prove some of these starts safe. That was not built.

## Witnesses of the revision

A single SQLite file cannot know that it was rolled back, and neither can three etcd disks that were rolled back
together.

| Option | Outcome |
| --- | --- |
| Each client checks the replies against its own highest revision | Not built: a wiped station would be served, and its writes would lift the revision past the others' |
| The store waits at its start for all witnesses | Not built: one lost station would block it |
| A quorum of witnesses syncs each revision | Not built: it adds a sync and a round trip to every token |
| Clients share the highest revision per host, and each request requires it | Chosen |

The check is part of the request, so a stale store never advances. In etcd it is a comparison on the modification
revision of a key that every write puts, which also protects an operator's own cluster. Requests that only delete have
no put, so that they pass a full store; a rollback of only those is not noticed, and the sweep repeats them.

Witness files are written without a sync after each reply, and the launcher syncs its own once a second. Hosts
exchange revisions five times a second. Both delays matter only if the store's last copy is lost at the same time.
The launcher also records etcd's commit index twice a second. Members that are all behind it then do not start, so
their new term cannot outrank a current disk that is put back later.

Accepting a stale store increments a generation, instead of lowering the witnesses: one that returns later with a
high revision is then superseded, not believed.

## A full etcd

The launcher's first write blocked the start, so no station ever swept. It now starts the stations when that write
is refused for space. Newer etcd releases count nested puts against the quota too (etcd pull request 22134), so
nothing relies on a nested write passing. A sweep that must move a retention entry fails until that stream expires.

**Wrong guess: `dbSizeInUse` says whether defragmenting would help.** With that test, one of two runs never
recovered, apparently because freed pages count until a commit that a full store does not make. The launcher now
defragments for at most a fifth of the time, and judges by the file's size: 9 of 9 runs recovered.

etcd 3.4.16 and 3.5.1 passed the other store tests, and failed this one, because they refuse every transaction when
over the quota (etcd issue 13429). 3.6 and 3.7 were not available: Debian has 3.4.23, and conda-forge's newest build is 3.4.16. The option that 3.7 removed is chosen by version,
from their documentation.

## A full disk and a damaged database

Every node printed its own traceback, and the supervisor restarted it for ever.

| Option | Outcome |
| --- | --- |
| The launcher predicts the space that the start needs | Only for the weights. Hard links, etcd's preallocation and other programs make a prediction wrong |
| A running satellite exits and waits for space | Not built: it would give up blocks that it can still serve |
| It keeps unwritten files in memory | Not built: each satellite would hold a second copy of its weights |
| Nodes write the error to shared memory, and the launcher reports it. A running satellite drops the write | Chosen |

SQLite refuses a truncated file at once only if its log is empty. Otherwise the log gives the page count, and single requests
fail later. So the store runs `quick_check` when it starts, which took 0.2 to 0.3 s of CPU for a million entries in 217 MB (measured).

## Backups

etcd's own snapshots and a copy of the SQLite file would be two formats, and the first needs `etcdutl`. One logical
format serves both, and moves streams between them. A route on the admin API was rejected: it has no key, and any local
user could have read the prompts. The command reads the store's address from the private state directory instead.
A restore runs at the next start, because running stations hold tokens in memory that it would remove.

Measured once with the etcd cluster above: a backup took 9.6 s, and the slowest write meanwhile 0.06 s. A restore took
43 s with one nested transaction per entry, and 21.5 s with 100 entries in each.

## Syncing node disks

A node's file is now synced before its rename, and its directory after it. That blocks the node for 2.0 ms at the
median and 3.0 ms at p99 (measured, 300 files of 100 kB). A background sync would not block, but a satellite
would then report a block that a power loss can still destroy.

## Authenticating etcd

Launched members first spoke plain HTTP, so on several hosts anyone on the network could read prompts.

| Option | Outcome |
| --- | --- |
| etcd's `--auto-tls` | Not built: it encrypts, but authenticates nobody |
| etcd's users, with a password from the cluster key | Not built: it leaves the peer port open, and the client port too until authentication is enabled |
| Certificates from the operator | Kept for `etcds://` only, because it adds a step on every host |
| A CA whose Ed25519 key is an HMAC of the cluster key | Chosen: each host issues its own certificate, and nothing is exchanged |

Ed25519 signatures are deterministic, so the CA's certificate has the same bytes on every host (tested).
Certificates are valid from 1970 to 9999, because host clocks may differ. etcd's comparison of a peer's
source address with its certificate is off, because a host with several addresses can connect from another
one; the CA is the only test of membership. The cost of TLS per call was not measured.
