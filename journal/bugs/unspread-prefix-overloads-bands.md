# Heavy traffic behind a prefix that is not spread overloads bands (partly fixed)

**Found by** the author of [the spread](../prefix-spread.md), by inference: such a prefix takes the path on which `chat-public-prefix` collapsed.

A system prompt that is not public, or a public one beyond a quarter of the KV memory, is copied by each new lane and replica while its user waits.
With 1,500 tokens, that was 12 times the copied rows per token of `chat` during the ramp (simulated).

It was later simulated on 11 planes with `strip`'s stations, 133 sessions of one key and a ramp of 70 s, from a cold cache (one run each). The prefix took 30 s to compute.
By 60 s the satellites had copied 8.6 million rows for 1,844 tokens, which is 4,600 per token against 630 in `chat`. There were 28 refusals, 23 of them in the first 32 s.
Before [the copies went around congested links](../kv-pages.md#congested-links-and-moving-lanes), it was 8.1 million rows for 1,694 tokens. The simulator has no host limit, and real processes were not run.

At full size, 400 sessions of one key had 85 refusals and an ITL of 713 ms at p99 (real processes, 7519c25f, one run).

**Fix.** A new stream starts the spread of its prefix if one conversation per band, and at least 4, have used it within 90 s, as the prefix index shows. It does so again after 45 s while that holds.
The spread's length is its own, and its rows keep the key's scope and `cache_salt`. Each spread, public ones included, announces its block digests to all stations (`station/bands/kv/spread_table.py`).
That one table gives a stream's `spread_count`, prevents a second spread, and keeps all prefixes within a quarter of the KV memory. Of a longer prefix, the part that fits is spread.

| Not chosen | Why |
| --- | --- |
| Count uses at the scheduler, which has the streams' segments | It has no token ids, and sees one cell |
| Spread once the streams have copied as many rows as a spread would | That is about 90 streams on `lumara` (calculated), so the spread would end after the ramp. Their routes are also longer |
| Keep a released holder's pages longer | Each satellite's first copy still happens while a user waits |
| A window of 45 s | The existing test's prompts, one every 14 s, never reached it. The thresholds were not tuned otherwise |

**`strip` was too small to show a gain.** It was simulated on bands with 48 sessions of one key, 1,500 tokens, a ramp of 55 s and seed 5, once with the spread by use and once without.
Both runs were stopped before their end, so their tokens were not verified and there are no latencies.

| | Without | With |
| --- | --- | --- |
| The spread | None | From 34 to 48 s |
| Copied rows by 54 s, millions | 3.53 | 3.69 |
| Copied rows from 54 to 87 s, millions | 0.36 | 0.21 |
| Tokens by 80 s | 1,674 | 1,558 |
| Refusals by 60 s, and by 80 s | 17, 19 | 17, 25 |

The streams' own copies had by then brought the prefix to nearly all 128 satellites, which takes 3.1 million rows (calculated). The refusals were not examined.
[At full size](../prefix-spread.md#the-question-for-a-machine-of-its-own), one run had no refusal once the prefix was computed, and an ITL of 617 ms at p99.

**Cost.** One key can take that quarter of every satellite's cache from the other cached rows, and the first prefix in use keeps it. Public prefixes take precedence. A first spread on `lumara` copies 25 million rows beside the traffic.

**Open.** The rows beyond the share, 1,900 on `lumara`, are still copied by each stream. So is the whole prefix until its spread has arrived, which takes about a minute there.
A burst behind a prefix with one earlier use, as in [`shared-prompt`](shared-prompt-burst.md), therefore gains nothing.

**Tests.** `test_streams_of_a_private_prefix_in_constant_use_copy_only_their_own_rows`, `test_private_prefix_is_spread_once_for_its_key_alone_and_only_while_in_use` and `test_prefixes_in_use_share_one_limit`
in `tests/bands/test_prefix_spread.py`. `test_prefix_in_use_above_the_memory_share_is_not_copied_by_each_stream` is an expected failure.
