# A public prefix on every satellite

## The problem

The first full-size run of `chat-public-prefix` collapsed: 1,620 refusals, stalls of up to 132 s, and 170 ms of CPU per token (**real processes**, 16 cores, `time_scale` 1.7).
[Pages](kv-pages.md) made a prefix count once on a satellite, but each satellite still had to get it once, while a user waited.

The counts are of the first 30 s on a third of `lumara` with 133 sessions (**simulated**, one run each, from different points of the orbit). A chunk is one requested range of up to 19 rows.

| | `chat` | With the prefix, before | After |
| --- | --- | --- | --- |
| Tokens | 1,880 | 908 | 1,579 |
| Copied rows per token | 630 | 7,360 | 630 |
| Relayed packets per token | 540 | 2,410 | 630 |
| Chunks of the prefix: members and mirrors | | 231,600 | 0 |
| Replicas | | 61,500 | 0 |
| Pipelines' owners | | 21,400 | 79 |
| Other chunks | 81,500 | 60,400 | 75,400 |
| Prefill plans, MB | 9 | 82 | 67 |
| Restarts | 0 | 2 | 0 |

The prefix was 84% of all chunks. The simulator has no host limit, and still lost half of its tokens, so more cores would not have cured it: a new lane's copy takes 3.1 s on an idle link, and
several lanes pulled from the latest stream's holders. The pipelines' owners, my first suspect, were the smallest term.

**The boards can carry it** (calculated). At 1,800 rows instead of 300, a token takes 566 ms instead of 512, and a pipeline's position 16.2 ms instead of 14.5. Sessions wait for their replies, so they send about 8% fewer prompts.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Keep a public prefix's pages longer on the satellites that had them | A ramp still makes all first copies while users wait, and that is when the run collapsed |
| Pull from the nearest holder | Fewer relays, and the same 3.1 s for each new lane |
| Pin the pages everywhere | Needs a lease, a repair and a share of the scheduler's budget |
| **Each refresh holds the rows on every satellite, and closes that run** | Chosen. The satellites needed no change. A satellite that lacks the rows copies them as before, so the spread is only a hint |

The spread visits two bands at a time. Each ring is a chain of neighbors that pass each frame on, except over a pole, where a satellite pulls from the previous band.
A stream tells the scheduler how many of its rows are everywhere. Those cost no copy in its choice of a cell, a slot, a pipeline and a replica, which would otherwise all prefer the latest stream's holders.

## Results

`lumara` with 400 sessions and seed 0, on **real processes** at `time_scale` 2 on 16 cores, one run each. Every token was verified. The figures are from 100 s on, to 200 s for `chat` and to 170 s with the prefix.

| | `chat` | `chat-public-prefix` |
| --- | --- | --- |
| Refusals | 0 | 0 |
| First token p50 / p99, s | 3.7 / 14.2 | 4.9 / 22.4 |
| ITL p50 / p99, ms | 517 / 554 | 570 / 625 |
| Longest stall, s | 3.0 | 5.1 |
| Tokens/s | 592 | 549 |
| CPU per token, ms | 27.5 | 37.8 |
| Lateness p99, ms | 1.8 | 9.0, so host-limited |

The median first token is 1.32 times that of `chat`, where 1.5 was required. The collapsed run had 15% less CPU per emulated second, and was not repeated at `time_scale` 2.
The spread and the scheduler's prices were not measured apart.

At 43c570d3, on 32 idle cores at `time_scale` 1 (seed 92, 180 s, one run), `chat-public-prefix` had no refusal, first tokens of 3.8 / 17 s and an ITL of 566 / 628 ms at p50 / p99.
It took 38.9 ms of CPU per token, and was host-limited with 12 ms.

## The price, and what remains

- **`prefix add` takes longer:** the workload started at 99 s instead of 32. The spread copies 25 million rows once. A first spread on a busy fleet was not measured.
- **Memory.** The prefix takes 394 MB of each satellite's 2,000 from the other cached rows. Prefixes beyond a quarter, which is 1,907 rows on `lumara`, are not spread, and behave as in the middle column above.
  A system prompt that is not public is [spread by its use](bugs/unspread-prefix-overloads-bands.md).
- **Attention.** A call for half of the heads takes 81 µs at 1,800 rows and 15 at 300, when the rows are not in the CPU's caches (measured on a busy host). That is about 6 of the extra 10 ms per token (calculated).
- **Plans carry all token ids.** Opening a run takes 0.86 ms instead of 0.15 on a worker (measured), or about 1 ms per token (calculated). A plan could name the prefix by its last page instead.

## A cancelled copy in the tree

The spread does not cover private prefixes, whose test then failed for another reason. A prompt's final request replaces a lane's copy unless that is long, and the length omitted the outstanding chunks.
A copy with 40 of its 79 chunks waiting at a peer was cancelled, and their replies were discarded. A copy in a tree now always finishes.
With 9 users of 768 rows on `small` and 8 seeds (**simulated**), the most rows sent to one satellite fell from 4,072 to 2,038, of which it needs 1,536, and the last first token from 3.4 to 2.0 s.

## The question for a machine of its own

Does the spread by use help 400 sessions of one key behind 1,500 private tokens on `lumara`? `strip` is too small to show the bug, and its simulation was slightly worse with the spread. One machine of 32 cores is the smallest that runs it without being late.
The same machine then repeats [the audit with a killed host](bugs/recovery-starts-again.md), which no simulation finishes in time.

**Result,** on real processes at c2a3b623 (one run of 280 s, seed 7201, 0.2 cores of steal, p99 lateness 4.5 ms). All 125,997 tokens equalled the reference.

| | 7519c25f, on 19 machines | With the spread by use |
| --- | --- | --- |
| Refusals | 85 | 8, all in the first 40 s, while the prefix was first computed |
| Between tokens, p50 / p99 | 572 / 713 ms | 568 / 617 ms |
| First token, p50 / p99 | 6.1 / 24 s | 4.0 / 16 s |
| Tokens/s | 558 | 558 |

The columns come from different machines, and the first was host-limited, so the difference is not the spread's alone. The same machine was not run without it.
