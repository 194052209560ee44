# KV pages, and work that goes to the rows

Figures are simulated on an idle `lumara` with 5% of links down, one run each, unless they are marked otherwise. A *burst* is 16 users at once, with suffixes of 10 to 50 tokens after
a cached prefix of 1,500. Its seeds also start at different points of the orbit. A *next turn* adds 10 to 40 tokens to a conversation of 6,000.

## The problem

Each stream had its own arrays, and copied its whole prefix to 32 owners and 8 holders, all from four satellites. A burst's first tokens took 22 to 44 s.
Two copies of 6,000 rows do not fit a satellite, so a next turn evicted its own source. Of five, three were computed again in 126 to 149 s, one stalled, and one took 34 s.
Granite's lost prefix on fixed lanes fits the same cause: a stage's rows take 86 of 150 MB (calculated). It was reproduced with the test model, and not with Granite.

## What a page is

| Option | Verdict |
| --- | --- |
| Count pages once, and keep a private copy per stream | Rejected. The emulated limit would no longer bound the host's memory: 86 GB for ten minutes of `chat` with that prefix (calculated) |
| Map one memory into several arrays | Rejected. The simulator would exceed 65,530 mappings, and node code makes no system calls |
| An allocation per page | Rejected. Every writer would change, and a token would pay for allocations |
| **A page table for reads only** | Chosen |

A stream still writes into its own array, of which the host maps only the written parts. A page is 16 rows of the array that first had them, and attention reads each position through a table.
One attention call took 3.7 µs against 4.3 before at 300 rows, and 17.6 against 17.3 at 2,000, with equal sums (measured, the best of 300 on a busy host). No pass touches the pool: pages are
referenced when a run opens, grows or closes. A page is counted from its first reference, before it is filled, or four streams that arrive together would not fit.
The price is that one page keeps its whole array alive on the host.

The scheduler knows a digest per 128 rows, so it overcounts a shared prefix by up to 127 rows per stream.

## The burst, step by step

| Step | Seed | First tokens: median / last, s | Copied rows |
| --- | --- | --- | --- |
| Before | 1 | 32 / 43.6 | 3.8 million |
| Pages. A copy follows another on its satellite, and a lane pulls from the nearest earlier lane | 1 | 11.2 / 17.9 | 2.0 |
| Slots and short suffixes prefer the holders | 1 | 10.5 / 16.0 | 1.9 |
| The final request queues behind a long copy, and the rings' roots are in different planes | 1, 2 | 9.1 / 12.3, 10.9 / 12.7 | 1.7, 1.6 |
| The reference time follows the contexts, and lanes keep off each other's holders | 2 | 11.8 / 16.6 | 1.6 |
| Every holder pulls from its nearest peer on the way to the source | 2 | 8.1 / 10.7 | 1.2 |
| Everyone may pull from a nearer mirror | 1, 2 | 14.0 / 20.1, 16.7 / 17.3 | 1.5, 1.2 |
| Overtaken requests are repeated | 2 | 8.7 / 12.2 | 1.2 |
| Only lanes pull from mirrors | 2 | 8.9 / 10.7 | 1.2 |
| A prefix's prompts share the cost of a pipeline's copy | 1, 2, 3 | 10.1 / 18.1, 8.5 / 12.4, 16.0 / 19.0 | 1.8, 1.6, 1.6 |
| An owner's window is 6 chunks | 2, 3 | 7.3 / 10.5, 8.8 / 14.5 | 1.5, 1.6 |

Without the shared cost, the last row's seed 3 gave 8.8 / 13.7 s, so that change is not proven. The floor is 3.1 s for one ring's rows on a link, plus the pipelines' copies over the same links.

- **The first tree was thrown away after 2 s.** The request for the last chunk replaced each lane's copy, and the lanes then pulled the whole history from the owners.
- **Relays and pulls used the same links.** A lane relayed rows to its mirror while the next lane's pull crossed that link. With every holder in the tree, a band becomes one chain.
- **I blamed failed links for the slow chains. It was dropped replies.** The owners of about ten pipelines each opened a window for a whole link, and overflowed the source's queue: 1,184 packets in
  seed 3, and 47 with the narrow window. A dropped request kept its place in the window, and hid all later rows from the peers behind it, while other replies postponed the timeout.
- **Rotating the layers over all four holders** gained nothing once the tree existed (8.6 / 10.7 s against 8.1 / 10.7).
- **What remains.** A waiting lane's base index still moves, and each new member starts its copy late. That is the 14.5 s. Nothing spreads a prefix before its users come, which the goal of 5 s needs.

### Fewer pipelines

Dividing a copy's cost among the prefix's prompts made every pipeline cheap. The burst then took about twelve, each with 786 MB from the source, although the lanes' copies ended last.
A pipeline that has a prompt with the same leading segments now costs no copy of those, and any other the whole copy. These runs ended 15 s after the burst, and follow [the other changes of the choice](prefill-latency.md).

| Seed | Divided cost: first tokens within 12 s, and the last one | No cost for a shared copy |
| --- | --- | --- |
| 1 | 14, over 15 s | 16, 9.0 s |
| 2 | 3, over 15 s | 8, over 15 s |
| 3 | 16, 10.6 s | 16, 10.3 s |
| 4 | 4, over 15 s | 15, over 15 s |

Seeds 2 and 3 ran a prototype that compared the prompts' sources instead of their segments. In seed 1 both gave the same times.

**The lanes' copies still miss 12 s.** They form one chain along the source's band, on the links on which the first lanes start to decode. In the two traced runs most lanes moved by a column, after 0.4 or 4 s,
and their new holders started late. In seed 2, some long copies were also replaced by copies from the owners after 3.9 s, for a reason that was not found.

### A released mirror cut the tree

These runs simulate the bundled `shared-prompt`, with a log of every copy and placement. Each variant was forked from one process at the start of the burst, so it has the same history.

**I expected the chain itself to be slow. It is not.** Each frame is passed on as it arrives, and in seed 2 the 14th satellite of a ring finished 0.2 s after the first.
Both misses of the first six seeds had another cause. A waiting lane moved by a column, and 3 s later its station closed the former mirror in the middle of its copy. The requests that waited there were dropped,
so the peers behind it stalled until their timeout of 2 s. In seed 8 that also ran out `FINAL_COPY_TIMEOUT_S`, which replaced the long copies by copies from the owners. That is probably the unexplained replacement above.

| Option | Last first token in seeds 7 and 8, s | Verdict |
| --- | --- | --- |
| Before | 13.0, 14.2 | |
| The closed satellite refuses its waiting requests, or serves them from another stream | 12.7, 10.3 | Not committed. After a refusal the peers pull from the distant source. It would also cover a user who disconnects |
| **The station releases a holder of a tree only after its copy** (3e3f78c) | 11.2, 10.3 | Chosen. It affects only copies of at least 768 rows of another stream |

| Seed | Start in the orbit, s | Before: first tokens within 12 s, and the last one | With 3e3f78c |
| --- | --- | --- | --- |
| 2, 4 | 700, 2,100 | 16, 8.8 s; 16, 9.4 s | Not run |
| 5 | 0 | 16, 10.5 s | 16, 10.6 s |
| 6 | 1,000 | 16, 8.5 s | 16, 8.5 s |
| 7, traced | 4,200 | 14, 13.0 s | 16, 11.2 s |
| 8, traced | 3,000 | 14, 14.2 s | 16, 10.3 s |
| 11, new | 300 | 16, 9.4 s | 16, 9.1 s |
| 12, new | 3,600 | 7, 22.1 s | 16, 11.8 s |
| 13, new | 1,800 | 16, 8.3 s | 16, 8.3 s |
| 14, new | 5,000 | 16, 9.6 s | 16, 8.4 s |
| 71, after its [miss on real processes](#on-real-processes) | 9 | Not run | 7, 21.7 s |

Eight seeds in a row passed, and I took the 12 s for met. Seed 71 shows that it is not: see [the bug](bugs/shared-prompt-burst.md).

### Congested links and moving lanes

**The floor** (calculated). A ring's rows take 3.15 s on one link, and a lane's two first passes 0.85 s more: 4.0 s, if no other copy shares a link of the tree. The suffixes take longer.
In seed 71 the owners of four pipelines and the lanes' branches pulled 186 layers of rows from the source's eight satellites, which is 3.1 s on their 12 outward links. Even if the owners went first, they would need about 1 s.
Then each pipeline has four prompts of 0.5 s and a latency of about 1.7 s, so the last token comes after about 5 s. A tree has about 45 links, so in nine of ten bursts one of them has failed.

| Step, in seed 71 from 9 s | First tokens: median / last, s | Verdict |
| --- | --- | --- |
| Before | 13.5 / 21.7 | |
| **A waiting lane pays for a move like a slot for its copy** | 9.3 / 11.5 | Chosen. Late holders then hardly occur, so they still do not join the tree |
| The sender takes the first hop with the least queue and route length. **Another prompt on the holders counts twice** | 7.8 / 10.2 | Only the latter was kept, and it was not measured alone. Two prompts on the holders had taken 7.7 and 9.0 s, and one takes 4.2 s |
| The same, with windows 24 chunks larger | 9.4 / 10.3 | Rejected. The lanes took the links from the owners |
| **Instead, every hop treats a link with 16 queued packets as failed** | 7.3 / 8.2 | Chosen, for the copies of a tree only |
| The same at 8 packets | 6.8 / 7.5 | Rejected. Seed 23 gave 8.6 s against 8.4, and a single copy would take detours |

**I expected the queue at the sender, and it was at the second hop.** A source's routes of fewest hops merge into one column, whose link had about 140 queued packets for 5 s.
Other bulk traffic keeps its route, because its detours would cross the links of more pairs, and the gain for `chat` was not measured.

None of these seeds was used for tuning. The two runs of a row have the same seed and start.

| Users, tokens | Seed: start, s | Last first token before, s | After |
| --- | --- | --- | --- |
| 16, 1,500 | 101: 15, 102: 640, 103: 1,290, 104: 2,215 | 18.6, 10.8, 10.9, 9.8 | 8.0, 9.5, 8.4, 7.8 |
| 16, 1,500 | 105: 2,980, 106: 3,866, 107: 4,523, 108: 5,351 | 9.8, 13.0, 20.5, 10.8 | 9.6, 8.3, 7.6, 8.3 |
| 16, 1,500 | 131: 9, 132: 5,600, 133: 3,150, 134: 1,950, 135: 480 | Not run | 7.7, 7.4, 7.0, 7.7, 7.3 |
| 8, 1,500 | 114: 4,100 | 8.6 | 7.0 |
| 32, 1,500 | 112: 1,730 | 14.9 | 8.9 |
| 16, 3,000 | 115: 2,600 | 22.5 | 15.5 |
| 16, 500 | 113: 3,300 | 10.8 | 4.8 |

**A prefix of 500 tokens was slower than one of 1,500,** because a tree needed 768 rows: 13.7 s in seed 111, and 4.8 s with a tree. A lower limit for all would have changed most next turns of `chat`.
The index tells the two apart: a next turn matches its source's last digest, and a system prompt an earlier one. Only the latter forms a tree from 256 rows.

`next-turn` had identical times before and after (5.6, 5.3 and 5.3 s, seed 121). `chat-public-prefix` with 16 sessions on 72 satellites had first tokens of 4.2 / 27.0 s at p50 / p99 before and 4.4 / 26.4 s after, and the same p99 ITL.
Five sessions of `chat` with turns of 400 tokens gave 9.3 / 12.1 s before and 9.3 / 12.0 s after, and no next turn counted as shared. Neither workload was compared at full load.
On **real processes**, seed 71 gave 5.2 to 7.9 s and no wrong token, in one run at `time_scale` 2 on busy cores, with a p99 lateness of 61 ms.
At `time_scale` 1, the maintainer measured a last first token of 11.0 s in seed 96 on a quiet host, and **14.5 s** in seed 95, with 7.5 cores of steal and a lateness of 82 ms (a255b77a).
Seed 96 takes 8.5 s in the simulator, so the host probably costs seconds. I did not find where: a late satellite narrows its window to one chunk, and the interpreter routes each detour.

**The goal of 5 s is not met at 1,500 tokens.** The owners have their rows after 3 to 4 s, and the prompts then queue in four pipelines. It needs the rows in place before the users come, as for a [public prefix](prefix-spread.md).

## A short suffix on the holders

Decoding the suffix on the lane would take 0.35 s per token at 6,000 rows, and copying those rows takes 12.6 s (calculated). A job's workers are only a tuple, so the scheduler
instead builds a pipeline for one prompt: the holders attend, at 25 ms per layer, and their neighbors compute the rest. The satellites needed no change.
Mirrors now keep a context whose copy takes over 2 s, which doubles the attention stops and lets the lane slide.

| Suffix, tokens | 10 | 20 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- | --- |
| First token, seeds 1 and 2, s | 4.4, 4.5 | 4.9, 4.7 | 4.9, 4.8 | 6.1, 6.0 | 9.0, 8.9 |

With the later changes, seed 3 gave 3.6, 4.6, 4.6, 5.7 and 7.1 s. The last case had three holders per ring in seed 2, because its lane had just slid. If the holders have no free slot or no link, the lane still waits for the whole copy.

## Computing a prefix once

A follower could trail the first prompt's job through waiting requests. That keeps 32 owners per follower reporting for the whole prefill, so it was not built. Instead a station announces
each long job, and a later prompt polls that station and starts when the common rows exist. Simultaneous jobs hear of each other only after they have started, so the later ones close theirs.
Sixteen cold users got their first tokens in 27 to 33 s, where one alone takes 27 s.

## The price of a long context

A stream's cost grows by e for each 2.6% above a reference time. A prefix of 1,500 tokens adds 11%, so every stream would cost about 75 times more than the price of a board or of a move assumes (calculated).
The reference now follows the lowest decile of the contexts, once that reaches 600 tokens. Below, it stays at 300, so plain `chat` is priced as before. Its effect under load was not measured by itself.

## On real processes

All runs, on 16 cores of a shared host. Each was host-limited, and no token was wrong. I first ran three clusters at once to save time, which was a mistake: their starts and ends stalled each other.

| Workload | Other clusters | First tokens, s | Lateness p99, ms |
| --- | --- | --- | --- |
| `shared-prompt`, seed 1 | None | 5.5 to 11.8, median 11.3 | 13 |
| The same | Two | 21.6 to 36.0 | 447 |
| The same, seed 2 | Up to two | 5.0 to 19.9 | 158 |
| `next-turn`, seed 1 | None | 5.8 and 5.3 | 17 |
| `next-turn` | Up to two | 5.2, in one turn that later had a gap of 4.2 s. The first prompt needed a resume | 447 |
| `chat-public-prefix` | None | Overloaded, until [the prefix was spread](prefix-spread.md) | 254 |

With 3e3f78c, one cluster on 16 quiet cores served the next four runs at `time_scale` 1. `next-turn` ran beside the three runs of `shared-prompt`, which were shortened to 88 s and followed each other.
Its long prefill overlapped the first burst, and its turns the second. Each run was host-limited, although the first two bursts took at most 4.3 cores over 5 s. None of the 1,026 tokens was wrong, and no request was refused.

| Workload | Seed | First tokens, s | Within the limit | Lateness p99, ms |
| --- | --- | --- | --- | --- |
| `shared-prompt` | 71 | 5.4 to 22.9, median 15.0 | 4 of 16 in 12 s | 10 |
| The same | 72 | 5.4 to 24.9, median 11.4 | 9 of 16 | 12 |
| The same | 73 | 6.6 to 10.3, median 7.9 | 16 of 16 | 13 |
| `next-turn` | 74 | 5.7, 5.9, 6.1 and 5.4, after 125 s for the first prompt | 4 of 4 in 8 s | 14 |

In seed 71 every prefill had ended after 8.3 s, and the late users waited for their lanes' copies. The simulator has the same miss without `next-turn`, so neither that nor the host explains it.

Plain `chat` was not run.
