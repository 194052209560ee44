# The prefix cache, longer contexts and shared prefill

Figures are simulated on `small` with the 4-layer test model, unless they are marked as calculated.
Nothing here was measured at full size or on real processes. [Pages](kv-pages.md) later replaced the copies on one satellite.

## The problem

A station knew only the streams that had ended at it, and rows expired after 90 s. So a second turn missed at
another station or after a real pause, and a system prompt was found only once one of its streams had ended.

## The index

| Option | Verdict |
| --- | --- |
| Ask the other stations for each request | Not built. It adds a terrestrial round trip to every first token |
| Keep the index in the store | Not built. A hint needs no durability, and the store is on each token's path |
| Broadcast token ids | Not built. Exact to the token, but 2 to 3 bytes per token, and every station would hold all prompts |
| **Broadcast a digest per 16 tokens** | Chosen. 9 encoded bytes per block, keyed by the scope and the salt |

Blocks alone would recompute up to 15 old tokens per turn. So a stream also has a digest for its prompt and one for
its end, and a lookup tries the 15 positions after its last matching block. A prompt that diverges inside a stream
loses by this: 25 common tokens give 16, where the local index gave 25.

Ten sessions ran for 1,300 s with `chat`'s lengths, a mean pause of 200 s and 5% of links down. Each session stays at
its station; `tests/station/test_prefix_cache.py` covers a change of station.

| | Bands | Lanes |
| --- | --- | --- |
| Turns | 63 | 61 |
| Turns with an earlier prefix, and those that reused all of it | 27, 27 | 25, 25 |
| Digests per turn and receiving station | 660 bytes | 630 bytes |
| Cached rows at the end, per row of the streams that stopped in the last 600 s | 1.20 | 0.81 |

A restarted station starts with an empty index, and a lost broadcast is not repeated. Both cost only a prefill.

## The host's memory

A position of the stand-in takes 8 KB per copy. Calculated for the main job, with 3 turns per second of 570 positions:

| Policy | Cache |
| --- | --- |
| Two copies for 90 s, as before | 2.5 GB |
| Two copies for 600 s | 17 GB |
| **The same, and a next turn expires the previous one** (bands) | 9 GB |
| **That, and the second copy goes after 90 s** (lanes) | 5.5 GB |

Lanes needed 18.8 GB after an orbit, which is why they keep one copy. Its price: the remaining member can lack the last
row, whose mirror arrived after the close, and a turn then reused 78 of 79 rows.

A satellite used to discard a prefix as soon as it had copied all of it locally. On bands several workers and holders
copy one prefix at once, so that rule is gone. The station now expires a prefix once its successor decodes.

With two dead holders and a live one without the rows, a band stream failed instead of computing its prompt. Each empty
reply reset the copy's count of timeouts, so it kept returning to the dead holders. Only a reply with rows resets it now.

## Reservations

A chat request without `max_tokens` reserved the whole limit on every holder. A stream now reserves its context and 512 rows.

I considered having the station request each extension and hold back credit until all holders confirm. It needs a new
state in both layouts. Instead a satellite extends the reservation when it records a token id, which every pass and mirror
does first, and otherwise fails the run with `overloaded`. The stations' ledgers run 512 rows ahead of the satellites', so
new streams avoid a filling lane, and the scheduler drops mirrors first. Arrays keep their full length, because the host
maps only the pages that are written.

Ten band streams of 580 tokens on 4 planes with 36 MB, two per lane: memory peaked at 35.9 MB, five finished, and five got
`overloaded` after 512 or 545 tokens and finished on a resume. None moved ahead of time, which the scheduler could learn.

The planner rated lane shapes by a prompt of half the limit, and the bands' schedules divided the limit in four steps.
Both now stay with 2,048 tokens, and the schedules have four more steps. `plan --json` is identical at both limits for `small`,
`strip`, `lumara-fast`, `lumara-small-memory`, `pipeline` and `spacemoe`. For the bands of `lumara` and `lumara-4x` only the
forecast's context lengths differ.

## Prefill between keys

Boards then served the earliest deadline ([later changed](prefill-pipelines.md#the-order-on-a-board)), which was the arrival time plus 20 ms per position. A virtual clock per key would have
changed the order for a single key too, and a station sees only its own jobs. So the scheduler sets the deadline: as before,
or just ahead of another key's first job that waits behind at least as many positions as this one needs.

I expected the deadline to be the whole problem. It was one of four. First-token times of key b, on boards of 3 GFLOPS,
after key a has sent prompts of 120 tokens:

| Prompts of a; b's length and delay | Idle | Before | Deadline and backlog by key | All four changes |
| --- | --- | --- | --- | --- |
| 16; 120 tokens after 1 s | 9.1 s | Refused | 9.3 s | 9.3 s |
| 16; 120 tokens after 5 s | 9.1 s | 24.4 s | 32.5 s | 11.7 s |
| 16; 20 tokens after 5 s | 2.0 s | 4.6 s | 2.4 s | 2.4 s |
| 30; 120 tokens after 1 s | 9.1 s | Refused | 13.3 s | 14.3 s |
| 30; 20 tokens after 5 s | 2.0 s | Refused | Refused | 3.0 s |

- A backlog of over 15 s closed admission to every key. Now it closes it to the keys that cause it.
- The scheduler always offers one seat, so a stream passed admission and then waited without the right to preempt.
- A worker of the last two layers had one report timer, and the earlier layer always took it. The station saw no finished
  position, and restarted the job every 5 s. That explains the 32.5 s.

A prompt can still share a board with another key's first job, because the choice of workers ignores deadlines:
16.9 s after 6 prompts of key a.
