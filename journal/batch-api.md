# The Batch API

To summarize 200 logs, a user had to write a queue, and that queue competed with interactive requests. [Batches](../docs/batches.md) describes the result, and [a later entry](file-storage.md) how files share the store with tokens.
All figures are measured on real processes: `small` with the stand-in, with the cluster and its clients on 3 cores.

## Design

The rejected options were judged on paper unless they have a figure.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who runs a batch | One station, under a lease that others take after it has been unchanged for 8 s by their own clock | All stations sharing lines: a claim per line, and several writers of one result file |
| A line generated once | A durable stream with the Idempotency-Key `BATCH\nLINE`. A second run replays it | A queue with its own record of attempts |
| A result saved once | One transaction, conditional on the lease, extends the result files and marks their lines as done | A key per line, and a copy into the file at the end |
| Keys of a file's content | The byte offset, under a prefix per 128 KiB. One read is bounded in bytes, whatever the sizes of the results | Line numbers, which would keep the input's order. A read is limited by count, results vary from 400 bytes to megabytes, and etcd visits every key of a range |
| Cancellation and expiry | Revoke the lease. The next run gives the remaining lines an error, by the same path as a bad line | Letting running lines finish, which can take half an hour after a user has asked to stop the cost |
| Validation | Lines are counted at the upload, and checked when their turn comes | A `validating` phase that fails the whole batch for one line, as OpenAI does |
| Deleting a file | No write, unless a batch reads it | Marking it first: a full store refuses writes, and deletion is how users free it |

Idempotency keys alone did not bill a line once. A stream expires an hour after its last use, so a longer stop of the cluster would have generated the running lines again.
`StreamRequest.retained_until` keeps a line's stream until the batch expires, and the run releases it once the result is saved. Without the release,
a day of `lumara`'s output would stay in the store: about 65 million tokens (calculated).

## Faults

80 chat lines of 20 to 39 tokens, with `service.retention_s = 1`. The running station was killed, and later the cluster was stopped.

| Cluster | Next result after the kill | After the restart's `ready` | Results | Billed |
| --- | --- | --- | --- | --- |
| Fixed lanes, embedded store | 9 s | 9 s | Each once, and equal to the reference | Exactly the results' usage |
| Bands, etcd, with a backup restored into an empty directory | 18 s, while a second cluster shared the cores | 9 s | The same | The same |

A batch of 3 lines with 8 tokens each was accepted in 0.7 s, and read after 3.7 s on fixed lanes and 5.5 s on bands.

## The limit: 50,000 lines and 64 MiB

The first version wrote and read one page at a time. That ignored the emulated round trip to the store, of about 55 ms. Now 8 pages are in flight.

| Step, on fixed lanes | One page, embedded | 8 pages, embedded | 8 pages, etcd |
| --- | --- | --- | --- |
| Upload | 30.7 s | 5.3 s | 9.2 s |
| Download | 27.9 s | 3.6 s | 4.3 s |
| Cancellation, which writes over 49,000 errors | 31.5 s | 16.2 s | 18.4 s |
| Lines of one token per second | 45 | 49 | 33 |
| Longest gap of another stream at that station during the upload (188 ms when idle) | 198 ms | 191 ms | 243 ms |
| The same while the lines run | 349 ms | 302 ms | 319 ms |

The lines ran for 15 to 20 s and were then cancelled. All 50,000 would take 17 to 25 minutes (calculated).

## The flex tier

A flex request starts only below half of the load, which is the highest used share of the seats, the prefill capacity, the KV memory and the hosts' lateness limit.
Other thresholds were not tried. Interactive requests with prompts of 10 to 70 tokens arrived at random, at 1 per second on fixed lanes and 0.4 on bands.
Each seed ran without a batch, and then beside one with 2,000 prompts of 20 to 200 tokens. None of these requests was refused.

| Layout | Requests | First token p50 | First token p95 | Gap p99 | The batch's finished tokens/s |
| --- | --- | --- | --- | --- | --- |
| Fixed lanes | 38 | 1.91 to 2.39 s | 3.07 to 3.72 s | 0.22 to 0.24 s | 98 |
| Fixed lanes | 34 | 1.48 to 1.83 s | 2.84 to 3.58 s | 0.26 to 0.26 s | 83 |
| Bands | 17 | 2.44 to 3.21 s | 5.57 to 7.09 s | 0.35 to 0.36 s | 58 |
| Bands | 19 | 2.44 to 2.70 s | 3.32 to 5.36 s | 0.33 to 0.35 s | 35 |

The median first token is 11 to 32% later, so admission alone misses the tiers' target of 20%. The likely cause is that an admitted flex prompt prefills at the same priority as any other.
The headroom also leaves half of an idle fleet unused. An order in prefill and the preemption of flex seats would permit a higher threshold.

## Files as people save them

Of 32 variants of a sample, 15 gave the same results, and one differed as intended. The other 16 were not JSON Lines, were empty or had a wrong value, and each error named the cause.
