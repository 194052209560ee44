# Heavy traffic behind a prefix that is not spread overloads bands (open)

**Found by** the author of [the spread](../prefix-spread.md), by inference: such a prefix takes the path on which `chat-public-prefix` collapsed.

A system prompt that is not public, or a public one beyond a quarter of the KV memory, is copied by each new lane and replica while its user waits.
With 1,500 tokens, that was 12 times the copied rows per token of `chat` during the ramp (simulated).

It was later simulated on 11 planes with `strip`'s stations, 133 sessions of one key and a ramp of 70 s, from a cold cache (one run each). The prefix took 30 s to compute.
By 60 s the satellites had copied 8.6 million rows for 1,844 tokens, which is 4,600 per token against 630 in `chat`. There were 28 refusals, 23 of them in the first 32 s.
Before [the copies went around congested links](../kv-pages.md#congested-links-and-moving-lanes), it was 8.1 million rows for 1,694 tokens. The simulator has no host limit, and real processes were not run.

**Next.** Spread any prefix that many streams use, for as long as they do.

**Test.** `test_streams_of_a_private_prefix_in_constant_use_copy_only_their_own_rows` is an expected failure. It shows the copies, and the overload needs a full-size run.
