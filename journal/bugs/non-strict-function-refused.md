# A function that is not strict was refused for a valid schema

**Found by** an independent tester: `^([a-z]+(,|$))+$`, `\0`, a range of surrogates and `\<` each got a 400 for the whole request once `parallel_tool_calls: false` needed a grammar.

**Cause.** llguidance's lenient mode does not cover the errors of a regex, and we recognized only some of them.

**Fix.** Each pattern of such a function is compiled alone, and dropped if that fails. A longer list of known errors would have missed the next one. A second compilation without any pattern would have dropped enforceable ones.
The same kind of refusal came from overlapping `patternProperties`, a `multipleOf` such as 1/3 or 2^30, a bound of 1e-300 and draft 3's `required: true`. All are now served.

**Cost.** About 1 ms for a small pattern, in the thread that parses, and only after the limit of 32 KiB is checked. 18 kB of Unicode classes took 0.13 s, and 2.7 s with `(?i)`, so the trial omits that flag.

**Test.** 12 new cases of `test_function_that_is_not_strict_ignores_only_an_unenforceable_keyword`. **Rerun:** the tester's script exits 0.
