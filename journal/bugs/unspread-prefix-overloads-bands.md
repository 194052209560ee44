# Heavy traffic behind a prefix that is not spread overloads bands (open)

**Found by** the author of [the spread](../prefix-spread.md), by inference: such a prefix takes the path on which `chat-public-prefix` collapsed. It was not run.

A system prompt that is not public, or a public one beyond a quarter of the KV memory, is copied by each new lane and replica while its user waits.
With 1,500 tokens, that was 12 times the copied rows per token of `chat` during the ramp (simulated).

**Next.** Spread any prefix that many streams use, for as long as they do.

**Test.** None. It needs a full-size run.
