# A pattern's flag `s` was ignored

**Found by** the second independent test of the API. `(?s)^a.b$` and `^(?s:.*)$` allowed no newline, and a schema that required one got a 400. The last release allowed it.

**Cause.** The [rewrite to ECMA-262's classes](key-patterns.md) replaced every dot, whatever the flags.

**Fix.** The rewrite tracks the flag through the pattern's groups.

**Test.** `test_dot_matches_a_newline_in_the_scope_of_the_flag_s` failed without the fix.

**Cost.** Like every class, such a dot excludes NUL.

**Rerun.** The reproduction script exits 0 on a real cluster.
