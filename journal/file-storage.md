# Files in the tokens' store

Files shared the store with tokens, and had only a constant limit of 2 GiB. Independent testers [filled etcd](bugs/files-fill-etcd.md), [could not free it](bugs/batch-keeps-store-full.md),
[ended other keys' streams](bugs/files-delay-tokens.md) and [passed the limit](bugs/batch-limits-and-removed-keys.md). Now every request is a bounded piece, and ranks below tokens in space and in time.
The rejected options were judged on paper.

## Space

| Rule | Why |
| --- | --- |
| Files get a quarter of the store's quota, and at most 2 GiB | A key knows its share, and gets a 400 that deleting files cures |
| A transaction with `bulk_bytes` applies only while the store stays within half of its quota | etcd keeps deleted content for up to 2 minutes, so a loop of uploads and deletions fills it within any limit of live data. Streams also use it |
| A line starts only within that half, and its result is then saved in any case | [Results that waited for space kept their streams in the store](bugs/waiting-results-pin-store.md) |
| A batch reserves 1 KiB for each line without a result | A cancellation writes an error per line, and must not wait. 64 batches of one input file could otherwise write 1.6 GB past the limit (calculated) |

etcd 3.4 and 3.5 report their quota only in `/metrics`. An option for it was rejected, because its default would be wrong for every other quota. The embedded store's quota is its size plus the free disk space.

## Time

Each process has 1 MiB of requests in flight, and serves the waiting keys by the bytes that they have sent. A key's reads, writes and deletions are separate clients, as are the leases, so that 240 downloads delay no renewal.
A fixed window alone would queue 1 MiB per station in front of a token. So a request keeps its bytes for three times its queueing delay after its reply, and a busy store gets idle time. Other multiples were not tried.
A second connection for files was rejected, because both stores apply requests in one order.

## Deletion

One transaction removes the record and the first 1.25 MiB, and the rest follows in pieces. A sweep finds the content of an interrupted deletion in the gaps between the known ids.

| Rejected | Why |
| --- | --- |
| A tombstone | It is a write, which a full store refuses |
| The content first | An interruption leaves a listed file that is damaged |
| `secure_delete = OFF` | It still takes time in proportion to the file, and leaves deleted prompts on the disk |

## Limits under concurrency

Each addition is conditional on one ledger, whose totals only grow, so that a deletion still writes nothing. A process counts the records once, and adds the ledger's growth since then. That is an upper bound, so it counts again before it refuses.
Earlier stores need no migration, and a damaged ledger only causes a new count.

| Rejected | Why |
| --- | --- |
| A revision key as the condition of a count | A count of 8,192 files takes 64 round trips, and any other key's upload would restart it |
| An exact ledger | A deletion would have to write it |
| Writing first, and checking afterwards | Concurrent requests near the limit are all refused, also those of other keys |

A result file reserves a quarter more than it needs, up to 4 MiB, so that most saves do not touch the ledger.

## Measurements

Real processes: `small` with the stand-in, sharing 3 or 4 cores with its clients and etcd, on a busy machine. One run each.
Three keys uploaded and deleted files on six connections, two of which also downloaded them, beside one stream per station with a median gap of 0.19 s.

| Store | Files | Time | Saved | Refused with 429 | Longest gap | etcd's file |
| --- | --- | --- | --- | --- | --- | --- |
| External etcd 3.4 with all defaults | 60 MiB | 200 s | 23 | 74 | 0.58 s | 1,040 of 2,048 MiB |
| The same with a quota of 64 MiB | 4 MiB | 75 s | 7 | 98, and 3 with 400 | 0.31 s | 31 of 64 MiB |
| Three launched members | 60 MiB | 70 s | 16 | 0 | 0.39 s | 1,045 of 8,192 MiB |

No stream had an error. No large fleet was measured.

## Costs

- With the embedded store, 64 MiB took 7.3 s to upload and 4.0 s to download (real processes, one run). [The first version](batch-api.md) took 5.3 s and 3.6 s on another day, and the two were not run alternately.
- An external etcd with its default quota holds 512 MiB of files. Once uploads, deleted ones included, have filled half of it, further ones get a 429 until the next compaction, whichever key sent them.
- The cluster accepts at most one new file or batch per round trip to the store, or about 18 per second (calculated).
- A batch of 50,000 lines counts 49 MiB until its lines have results.

## A fault of the change

One test run hung at a station's shutdown, with no timer left. The likely cause is `asyncio.wait_for`, which in Python 3.11 discards a cancellation that arrives together with its result. The new sweep at the start made that coincidence likelier.
The runner now uses `asyncio.timeout`, and `test_runner_keeps_a_cancellation_that_follows_its_event` covers it.
