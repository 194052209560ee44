# A long conversation's next turn can lose its cached prefix (open)

**Found by** the independent test of the core, on real processes and with no fault. On an idle `small` on bands, the third of three turns of about 3,900 tokens had `cached_tokens` 0. It costs time, and no token is wrong.

**Cause.** The scheduler seats a turn on the holders of its prefix, and does not count cached rows. A new stream copies that prefix, also on the same satellite.
If two copies do not fit, `KvCache.acquire_stream` evicts the source before it is copied.

**Attempt.** With a satellite that refuses the run instead of evicting its source, the test passes. That is not safe alone, and was not kept: by the code, a turn for which only
those satellites have room would be refused until the prefix expires. A fix needs a fallback to eviction, or a new stream that takes the source's rows over in place.

**Test.** `test_next_turns_keep_their_prefix_on_an_idle_cluster` is an expected failure with 12 MB of KV memory, and passes with 30 MB.
