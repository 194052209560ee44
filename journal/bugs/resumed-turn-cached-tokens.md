# A next turn that was resumed before its first token reported `cached_tokens` 0

**Found by** the independent test of the core. A next turn disconnected after its headers and resumed 3 s later. It reused the rows, but its usage had 0 cached tokens instead of 67.

**Cause.** The abandoned generation reached its first token, which was not saved, and superseded the previous turn in the prefix index. The resume counts only other streams' entries, and found none.

**Fix.** An entry remembers the digests of the entries that it has superseded, and those count as other streams'. Each station derives them itself, so no message changes.

**Limit.** A station that restarts between the two connections reads the entries without them, and still reports 0.

**Test.** All four cases of `test_cached_count_survives_a_first_token_that_is_not_saved` fail without the fix. **Rerun:** the tester's script gets 67 in three of three turns on bands.
