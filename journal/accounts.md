# Accounts and usage

Usage must count each token once, although stations race on a stream, die, and repeat writes whose outcome they never learn.
The store has conditional writes and no increment. Only the last option below was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Count in a station's memory, and flush | A crash loses the tail, and a write with an unknown outcome counts twice or never |
| Change the key's total in each token's transaction | All streams of a key contend for one value, on the token's path |
| One increment record per token | Exact, but the settlement deletes as many keys as there are tokens |
| Add a stream to the total when retention deletes it | A report reads an hour of streams, and a daily limit lags by an hour |
| **A cumulative record per stream, and a watermark** | Chosen |

A token's transaction also overwrites its stream's cumulative usage. That is one more put, with no condition and no round trip. Every 10 to 20 s
one station ([since then the holder of a lease](store-throughput.md#one-settler)) adds the difference from each stream's watermark to the daily totals, and moves the watermarks in the same transaction.

- **One revision guards all totals.** A condition on the total alone is not enough: a delayed write could apply after another
  station has settled the stream under the next day.
- **Retention waits for the settlement.** After a long stop both are due at once, and deleting the watermark first counts the stream twice.
- **The report settles first,** with the stations' own procedure, so it is exact without a second way of adding.
- **Totals are by name, and streams by the key's digest.** A key that moves from `--api-key` to the file keeps its streams, and a replaced key its usage.

## Reloading

Stations that read the file themselves would have to fall back on something when they restart beside an invalid file, and the keys of the
cluster's start may include a revoked one. So the launcher validates the file, and publishes the digests in shared memory.
It polls, because editors and secret mounts replace a file or a link instead of writing to it.

## Limits

Weights divide the counts that [admission](fair-sharing.md) already compares. Preemption compares both keys without the contested stream,
as the next admission does. Otherwise a light key would lose its only stream to a heavy one, and win it back at once.

An exhausted quota is a 402 and not OpenAI's 429, because clients retry a 429, and this one lasts until midnight.
