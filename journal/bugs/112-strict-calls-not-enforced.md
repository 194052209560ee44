# Bug 112: Granite's calls escaped the grammar

**Found by** the independent inputs test. With Granite 3.1 and the default `tool_choice`, a `strict` function got a value outside its `enum`, and `parallel_tool_calls: false` gave two calls.

**Cause.** The parser accepted both of Granite's markers, in any spelling. The grammar knew only the first, and only as a special token. The model writes the second, so its whole call matched the free text.

**Fix.** Free text ends at the first of all the format's markers, whether it is a special token or spelled in ordinary ones.

**Test.** `test_every_spelling_of_every_marker_starts_a_constrained_call`, of whose three cases two fail on 022d613.

**Rerun.** The reproduction script `granite_strict_tools_not_enforced` exits 0 with the published model: one call each, with a value of the `enum`.

**Cost.** A constrained reply cannot mention a marker without making a call. A stream that 022d613 saved keeps its old grammar.
