# A string continued with text that the model never meant

**Found by** the independent test of the fixes for wrong answers. With a strict function, Granite 3.1 wrote the argument `...make up everything! (jokes are always a hit!)}}, {`.

**Cause.** The model meant to end the call without the required key `to`. Its four best tokens were `"},`, `"}]`, `"}}` and `"}},`, and the mask forbade them all. The quote alone had a log probability of -17.1,
and ` (` had -5.1 (measured with the reference decoder).

**Fix.** If the unmasked choice is forbidden, and has a quote before a comma or a closing bracket, the sampler takes its longest allowed prefix. The same request now ends the string after the joke, and adds `to`.
Only a grammar with `HEALING_PREFIX` does so, which keeps saved streams as they were. It costs one more selection for each constrained token.

| Rejected without being built | Reason |
| --- | --- |
| The prefix of any forbidden token | `Paris` would become `P`, and select `Prague` in an `enum` whatever its probability |
| The prefix of any token with a quote | `="/` in HTML would end the string, where the mask now leads to the escaped quote |

A model that wants to close an object too early can still write up to 20 tabs before the comma. They change no value.

**Test.** `test_forbidden_end_of_a_string_is_shortened`.
