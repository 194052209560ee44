# The store's back ends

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

The client uses etcd's JSON gateway through aiohttp, which the project already depends on. It needs seven
methods. A gRPC client was not measured, and may lower etcd's CPU use.

A group of independent transactions is one etcd request with nested transactions. etcd evaluates all
their conditions before the first write and rejects a key that is modified twice, so the client starts a
new request at each dependency. A test compares both back ends with a sequential model.

**Wrong guess: the quota applies to nested writes.** The full-disk test wrote 60 MB to etcd 3.4.23 with a
quota of 1 MB and got no error. Each request that writes now has one top-level put as well, and the test
gets "database space exceeded". Deletions have no such put, so retention can still free a full store.

The client repeats a call only if the connection was refused. After a timeout, a repeated
compare-and-swap could fail because of its own first attempt, and report that it did not apply.

Measured, time from the leader's fault to the next confirmed write: 1.64 s after SIGKILL (both of two
runs) and 1.56 s after SIGSTOP (one run). The call timeout of 1.5 s dominates both.

## Restarting an etcd member

Raft assumes that a member never forgets what it acknowledged, and a member cannot detect that its disk
was rolled back. Re-adding only wiped members would miss that case. So a restarted member always returns
as a new learner if the others have a quorum. Measured with about 75,000 keys: it served requests 0.44 s
and 0.45 s after the restart began. The cost is a copy of the database per restart. etcd also refuses to
add a member during the first 5 s of the others' connections, which delays a second restart in a row.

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
