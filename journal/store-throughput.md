# The store at 48 stations and 6,000 tokens/s

## Problem

A review of the scale-out found three limits. All stations joined a slow usage settlement and conflicted on one key. etcd took a request per token.
And a key costs a member 0.95 kB of memory, so an hour of tokens needed 20 GB, while each of 100 clients started a compaction of all of them.

The aim was a p99 under 50 ms and level memory. **The memory is level with a shortened retention. The latency was not shown:** the only run at full size saturated its 16 cores, before and after.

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

Wrong guess: that the review's 0.5 ms per grouped token would hold, which gives 7 cores. It was 1.1 ms at 1,450 tokens/s, and 1.9 ms in the saturated run. The difference between those two is not explained.

| Profile of the three members at 1,450 tokens/s | Share of their CPU |
| --- | --- |
| The JSON gateway's HTTP handler | 36%, of which 19 decode requests and 7 encode replies |
| Applying the transactions | 18% |
| Garbage collection | 14% |
| The gateway's side of the status call, by which the witness learns a log position | 3%, within the first row |

So a client that speaks gRPC could save about half (calculated), and is the next step. It was not built. Shards would keep this cost per token.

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

The interval is 2 ms times the square of the load, up to 25 ms. A load of 1 is 250 transactions/s at the station or 600 streams in the cluster, so the main job keeps its 2 ms.

| Signal | Consequence (calculated) |
| --- | --- |
| The station's own rate alone | 41 of the 48 stations are below the main job's busiest one, and would send 2,500 requests/s |
| The store's latency | Grows the groups only once the store queues, and would add a busy host's jitter to the main job's gaps |
| **Also the streams in the last settlement,** which each station reads with the totals | No further request or message. It lags by up to 20 s |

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
