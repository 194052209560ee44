# Each word of an `ORBITMESH_API_KEY` with spaces was a valid key

**Found by** an independent tester, on real processes. With `a long secret phrase`, `Bearer a` was accepted, and the whole value was not.

**Cause.** Typer splits the variable of a repeatable option at whitespace. No other repeatable option has a variable.

**Fix.** `up` reads the variable itself, as one key.

**Test.** `test_variable_with_spaces_is_one_key_and_the_option_overrides_it`.
