# Each word of an `ORBITMESH_API_KEY` with spaces was a valid key

**Found by** an independent tester, on real processes. With `a long secret phrase`, `Bearer a` was accepted, and the whole value was not.

**Cause.** Typer splits the variable of a repeatable option at whitespace. No other repeatable option has a variable.

**Fix.** The variable still lists keys, but a list with a word of under 12 characters is refused, with the cause.

**Failed attempt.** The first fix took the whole value as one key. But the variable is the only way to give several unnamed keys outside the process list, and an earlier tester's harness, which does that, got a 401 for each of them.

**Test.** `test_words_of_a_passphrase_do_not_become_keys`. The tester's script exits with 0.
