# The store at 48 stations and 6,000 tokens/s

## Problem

A review of the scale-out found three limits. All stations joined a slow usage settlement and conflicted on one key. etcd took a request per token.
And a key costs a member 0.95 kB of memory, so an hour of tokens needed 20 GB, while each of 100 clients started a compaction of all of them.

The aim was a p99 under 50 ms and level memory. **The memory is level with a shortened retention. The latency is missed:** on 32 cores, the p99 is 61 to 174 ms at best, and over 1 s during a compaction ([the result](#result-at-80b4e49)).

## Each change's own gain

Simulated: 48 `StreamManager`s at Zipf rates with a round trip of 50 ms, and a store that takes no time. "Before" is 1787f0e. One run each.

| 3,240 streams, 5,992 tokens/s | Requests/s | Transactions per token | Usage transactions/s |
| --- | --- | --- | --- |
| Before | 5,098 | 1.49 | 2,829 |
| One settler (and packs, which add no transaction) | 4,725 | 1.07 | 340 |
| Also groups | 1,656 | 1.07 | 340 |

A group is one etcd transaction, so etcd gets 0.28 per token. With 47 short streams/s and 20 s of retention, the lease cut the sweeps' transactions from 706 to 90 per second, and those of usage from 6,208 to 191.

| An hour of streams | Keys | A member's heap |
| --- | --- | --- |
| A key per token | 21.6 million | 20 GB (calculated) |
| Packs | About 0.9 million (calculated) | 1.1 to 1.6 GB, beside 2.3 to 2.6 GB of data (measured, below) |

One compactor replaces about 20 compactions a minute by one (calculated). A test counts them on a real etcd. Its gain in latency was not measured alone.

## On real processes

`python -m benchmarks.store_load`, with etcd 3.4.23 on tmpfs. Single runs, with the three members and 48 stations on 16 virtual cores, beside 16 others that were overloaded. Ranges are over the windows.

| 6,000 tokens/s | Duration | Requests/s | p50, ms | p99, ms | etcd's cores | Stations' cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with an empty store | 30 s | 1,400 to 1,700 | 700 to 760 | 1,446 | 8.9 to 9.4 | 5.0 to 5.5 |
| All but the groups, empty | 30 s | 1,400 to 1,700 | 590 to 650 | 1,297 | 8.9 to 9.6 | 5.2 to 5.6 |
| All, with an hour of streams preloaded | 135 s | 700 to 1,400 | 660 to 1,250 | 4,238 | 9.8 to 11.6 | 3.3 to 4.7 |

No stream failed, and in the last two runs the usage equalled the tokens sent. The first was stopped before its report of the usage had returned.
The latencies are queueing for the CPU, and the rows are not comparable: only the last had a full store, sweeps and compactions. Its worst window, 5.7 s at p99,
began 120 s after the stations, when the first compaction of their own history was due. Its data still grew by 2.6 MB/s, with two minutes of history not yet compacted.
The benchmark did not yet apply the stations' timeout of 3 s, which would have repeated some requests.

One run of 22 minutes had 8 stations, 950 tokens/s and 240 s of retention, on overloaded cores (p99 2.8 s). No stream failed, and all 1,256,096 tokens were billed once.
From minute 8 to the end, the heap stayed between 286 and 367 MB, and the data between 112 and 123 MB. No run lasted an hour.

### What limits it

Wrong guess: that the review's 0.5 ms per grouped token would hold, which gives 7 cores. It was 1.1 ms at 1,450 tokens/s, and 1.9 ms in the saturated run. The probable cause is [a buffer that every request copies](#the-buffer-that-every-request-copies).

| Profile of the three members at 1,450 tokens/s | Share of their CPU |
| --- | --- |
| The JSON gateway's HTTP handler | 36%, of which 19 decode requests and 7 encode replies |
| Applying the transactions | 18% |
| Garbage collection | 14% |
| The gateway's side of the status call, by which the witness learns a log position | 3%, within the first row |

Shards would keep this cost per token.

## gRPC (0af0f2e)

| Client | Outcome |
| --- | --- |
| grpcio | Not measured. Its BoringSSL has refused Ed25519 certificates (gRPC issue 24252), which launched members use, and it runs threads in a process that forks |
| **grpclib, with protobuf** | It runs on the event loop and uses the `ssl` module. Its import takes 46 ms and 5 MB (measured), and happens at the first call, so no satellite has it |
| An HTTP/2 client of our own | [Built later, and removed](#an-http2-client-of-our-own-f1082375-removed-in-a255b77a) |

`messages.py` lists the fields that are used, and builds the classes at import. Generated code would need `protoc`, and would pin a release of protobuf.
The numbers were checked against the descriptors in the 3.4.23 binary, and those of ranges and transactions against a later `rpc.proto`. No 3.5 or 3.6 was run.

| 6 stations, 750 tokens/s, groups of 25 ms, empty store | CPU per request in the three members | In the station |
| --- | --- | --- |
| JSON gateway | 5.0, 6.1, 5.5 ms | 3.4, 3.7, 3.5 ms |
| gRPC | 3.1, 3.9, 3.4 ms | 4.0, 4.6, 4.0 ms |

Measured alternately on 4 overloaded cores. The station's figure includes its stream code.
**Wrong guess: that the client would gain too.** aiohttp parses in C, and h2 in Python. So the members save 38%, and a station pays 0.6 ms more per request: 0.02 cores at 40 requests/s, and 0.1 at 180 (calculated).

HTTP/1.1 closed a connection after a timeout. A shared connection could instead wait for TCP's retransmission timer after a partition, so a call without an answer replaces it, and its other calls continue.
The first version replaced it one iteration of the event loop late, so the next call still used it. A test with a proxy found that. Each call has its own task, because grpclib cancels that task when the connection is lost.

## A range costs all its keys (c20df7c)

etcd visits every key of a range under its index's lock, whatever the limit. A page of the sweep read to the end of `retention/`, which has 100,000 keys after an hour, about nine times per 10 s (calculated).
With `read_end_key`, a page takes 2.4 to 2.9 ms instead of 63 to 70 (measured on one member, three times each). A damaged key that sorts after every real time is no longer swept.

## The buffer that every request copies (80b4e49)

With both changes, 16 cores were still saturated (one run of 100 s, p99 4.7 s). A transaction took 0.5 to 1 s and a status call 3 ms, so the queue was before the one goroutine that applies entries.
etcd 3.4 copies its buffer of uncommitted writes for each transaction. It copies the whole capacity, and under load that never shrinks. After a burst, the copy was half of that goroutine's profile.

| `--backend-batch-limit` | Allocated per request of 4 tokens | CPU per request |
| --- | --- | --- |
| 10,000, the default | 528 kB | 1.39 ms |
| **1,000** | 159 kB | 0.79 ms |
| 300 | 127 kB | 0.96 ms |

Measured once each, on one member without syncs. At 6,000 tokens/s, 1,000 about doubles the database's 10 commits per second (calculated), whose cost on a disk was not measured.

| Also tried | Outcome |
| --- | --- |
| The `map` freelist, the default of 3.5 | No difference on one member of the saturated run: its commits wrote for 2.8 s in all, as did the others' |
| `GOMAXPROCS=4` on one member of that run | Half the CPU, but it timed out first and lost its clients, so the figures are not comparable. Not adopted |

## Result at 80b4e49

Measured on real processes: 32 quiet cores, tmpfs, 48 stations at 6,000 tokens/s, and an hour of streams from `--preload`. Three alternating runs of 42 s each, with the compaction interval
shortened to 45 s, so that each has one. Ranges are over windows of 6 s. The three changes were not measured separately at this size.

| | Requests/s | p50, ms | p99, ms | etcd's cores | Stations' cores |
| --- | --- | --- | --- | --- | --- |
| 2c71000, before the compaction | 960 to 1,340 | 770 to 1,465 | 1,264 to 5,541 | 20 to 21 | 4.0 to 4.6 |
| 80b4e49, until the groups have grown | 2,800 to 3,200 | 33 to 397 | 115 to 735 | 14 to 15 | 10 to 11.5 |
| Then, in two runs | 1,600 to 1,800 | 23 to 26 | 61 to 174 | 9.6 to 10.5 | 6.8 to 7.4 |
| The window with the compaction | 1,500 to 2,200 | 190 to 375 | 1,043 to 1,735 | 10 to 13 | 6.6 to 9.1 |

The whole runs had a p99 of 941, 950 and 1,384 ms, against 2,466 and 3,852; the third earlier run did not end in time. In the slowest new run, the cores waited 47 s for their host, and the groups grew only at the end.
No stream failed, and the usage of the three new runs was exact. A heap was 0.8 to 1.0 GB, after up to 1.5 in the first window.

One run of 120 s with 100 clients saturated 16 cores, with 7 to 8 for etcd and a p99 of 2.2 s. No stream failed, and the usage was exact. Its heap rose from 0.9 to 1.3 GB and its data from 2.3 to 2.6 GB,
because its own history is first compacted at 120 s. So no run at the full rate has yet shown level memory.

### What limits it now

1. **The compaction of etcd's index** takes its lock for each key, in all members at once, for about 3 s (measured in the saturated run). That is 5% of the time, so the p99 cannot be met. A longer interval adds keys in proportion.
   Most keys are tokens, live or deleted. One value per stream for its last 16 tokens would create a sixteenth of them, and need fewer comparisons. It changes the stored format, and was not built.
2. **The groups grow late.** The stream count reaches the stations 12 to 30 s after the benchmark's ramp of 10 s has ended. [The claims now supply it](#groups).
3. **The witness's status call** doubles the calls. A reply has no log index, and a revision gives only a lower bound of it. A nonce in the revision key, which a start looks for in the log, could replace the index.

## Less work per request, with the same stored format

These runs had a few overloaded cores, on which a save's p50 was 30 to 1,200 ms. So they show CPU time and memory, and no latency.

| One member at 1,000 tokens/s (measured, one profile) | CPU | Allocated bytes |
| --- | --- | --- |
| Applying the entries | 29% | 62% |
| Garbage collection, in its own workers | 11% | |
| The status call's handler, without its HTTP/2 and TLS | 4% | 13% |
| The copies of the buffer, within the first and third rows | 4% | 47% |

The rest is spread over Raft, TLS, HTTP/2 and the scheduler. A request allocates about 175 kB in each member, and a collection with 1.6 million keys takes about 1.2 s of CPU (measured).

| Option | Outcome |
| --- | --- |
| **`GOGC=300`** (4cfb8430) | 9% less CPU, for twice the heap: 200 MB instead of 100. The gain is near the noise, and two of the eight pairs below were worse |
| `GOGC=400` | 8 or 9 collections in a run instead of 32 or 33, and 2.3 times the heap (two runs each) |
| `GOMAXPROCS=3` beside it | 0.48 to 0.53 ms per token, against 0.45 and 0.51. Overloaded cores hide the spinning threads that it would save |
| A sleep interval between compaction batches | etcd 3.4.23 has no such option |
| `--experimental-compaction-batch-limit`, or more frequent compactions | Not run. The limit applies only to the database. Every compaction scans the whole index, which took 5.8 s in one run, so more of them add delays |
| Compacting to a revision of 20 s ago instead of 60 | Not built. The scan would have about 11% fewer keys (calculated), and a backup could stall for only 20 s |
| A status call for only some requests | Rejected. The witness's log index would then be a lower bound, so a start could accept logs that lack the last confirmed writes |

| CPU of three members per request of 4 tokens, in ms (measured in pairs) | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `GOGC=100` | 2.10 | 2.87 | 2.62 | 2.88 | 2.50 | 2.96 | 3.30 | 2.54 | 2.72 |
| `GOGC=300` | 2.44 | 2.38 | 2.41 | 2.35 | 3.11 | 2.26 | 2.74 | 2.20 | 2.49 |

With the groups of 0d9acf88 and `GOGC=300`, one run of 100 s at 43c570d3 on 32 quiet cores (**real processes**, 6,000 tokens/s, `--preload`, tmpfs) took 6.1 to 7.1 cores for etcd instead of 10, and 8.5 to 9.4 for the stations instead of 7.
A save took 23 ms at p50 and 52 to 62 ms at p99 from the first window on, and 1.0 to 1.1 s at p99 in the two windows of the compaction. The whole run's p99 was 859 ms, so **the limit is still missed.**
The heap grew from 1.6 to 2.3 GB. Usage was exact. The two changes were not measured apart at this size.

### An HTTP/2 client of our own (f1082375, removed in a255b77a)

grpclib, h2 and their tasks took about 45% of a station's CPU in this benchmark. A client of 270 lines sent each call in one write, and passed the tests of the channel and of etcd's faults, and new ones against h2 as the server.

| Measured alternately, per request with its status call | The station, ms | Three members, ms |
| --- | --- | --- |
| grpclib | 2.92, 2.65, 2.67 | 3.77, 3.83, 4.17 |
| Our own | 1.61, 1.37, 1.57 | 3.60, 3.03, 3.57 |

Wrong guess, earlier: that it would save only the parsing. We removed it all the same, because the project leaves what is not particular to it, such as a protocol, to maintained libraries.

### Level memory

Method: a retention of 120 s instead of an hour, so that 25 minutes hold 12 periods, with the usual compaction every 60 s. One run on real processes at f1082375:
`store_load --stations 3 --token-rate 1200 --retention-s 120 --duration-s 1500`. No stream failed, and all 1,699,981 tokens were billed once.

| Minutes | A member's largest heap, MB | Data, MB |
| --- | --- | --- |
| 1 to 5 | 399, rising to 982 | 39, rising to 116 |
| 6 to 15 | 797 to 1,077 | 124 to 138 |
| 16 to 25 | 817 to 1,008 | 125 to 133 |

That is a fifth of the full rate, and 8% of an hour's tokens at that rate. No run has lasted an hour.

## One value per block

| Option | Consequence (by reasoning) |
| --- | --- |
| A background job rewrites finished streams | It reads every token again, needs a queue that outlasts its station, and adds a state in which a stream is half rewritten |
| One value per stream, of any length | Exceeds etcd's 1.5 MiB per request, and makes a replay's page unbounded |
| A status "packed" | Nothing is packed before the end, and every condition on the status gains a case |
| **The save that ends a stream or a block of 1,000 tokens also packs it** | No further transaction or read, and no finished stream that is not packed |

A pack holds the tokens' stored values unchanged, so checksums and comparisons work as before, and a reader expands it into the entries that it replaced. A read names the
one or two packs of its page beside the range of token keys, so it is still one atomic transaction. Earlier streams need no migration: one that continues is packed with its old values, and the others expire.

- **An absent key no longer means an unsaved token.** A save and a poll now require the previous token's key, which any pack of the next token deletes, and at a block's start that its pack is absent.
  Without the latter, a late save of token 0 or 1,000 rewrote the token and lowered the pending usage. The first test of that passed without the condition, because it repeated the requests in order, and the later ones repaired the damage.
- **Token 0 confirmed an idempotency key's claim,** so its pack deletes the claim.
- **A stream without a client** is packed up to its last token when its generation ends. One whose station is lost stays unpacked until it continues.
- **Costs.** A resume near the end reads a whole pack, 12 kB for a mean reply, and so does each read of a follower of a partly packed block. A flipped bit damages a block instead of a token.
  A block over 256 KiB, such as 150 traced tokens, keeps its keys; their values then outweigh the cost per key.

## Groups

The interval is 2 ms times the square of the load, up to 25 ms. A load of 1 is 250 transactions/s at the station or 600 streams in the cluster, so the main job keeps its 2 ms. Where stations have workers, it is [50 transactions/s](station-workers.md#store-requests).

| Signal | Consequence (calculated) |
| --- | --- |
| The station's own rate alone | 41 of the 48 stations are below the main job's busiest one, and would send 2,500 requests/s |
| The store's latency | Grows the groups only once the store queues, and would add a busy host's jitter to the main job's gaps |
| Also the streams in the last settlement, which each station read with the totals | No further message, but it lagged by 12 to 30 s (measured) |
| **Also the decoding streams in the claims,** which every station already receives (0d9acf88) | It lags by about 1 s, and needs no key. The unused `usage/v1/settler/load` stays in a store that has it |

With that commit, the benchmark's stations broadcast their claims. They also got the threshold of 50 transactions/s and the paced garbage collections that those of `lumara-10x` have, so its later figures include those corrections.

The change shifted the draws of a fault test, which then found a wrong error: a read that the store never answered got `overloaded` if another read of its key had an answer. Only a read that was queued gets that now (706540f6).

## One settler

The controllers' `Lease` elects it. The lease serves only liveness: every update is still conditional on the ledger's revision, so the admin API settles beside it.
A page of 240 streams takes three round trips, and sends five updates as a chain, each conditional on its predecessor's revision. 3,300 streams take 43 round trips instead of 552.

- **Each attempt draws a nonce for its revisions.** With one per settlement, a late update of a failed chain matches a revision that its repetition has written, and adds stale totals.
- **A slow store times out on every chain,** because etcd runs its updates one by one. The first version repeated the request, and never left the first page. An unknown outcome now continues with pages of one update.
- **The sweep uses the same lease,** with pages of 64. A full store refuses the lease's renewal, so a station sweeps unless *another* holds it.
  Wrong guess: that 48 racing sweeps would fall behind. They kept up, at eight times the transactions.

## One compactor

Each client tries a compare-and-swap on one key every 60 s, and the winner compacts to the revision of its previous attempt. The launchers could have done it without a key, but not for an external etcd.
A backup reads one revision, and 60 s of history would have ended a long one, so a snapshot that makes progress writes the same key.
