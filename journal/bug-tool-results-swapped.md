# Tool results in the right order reached the model swapped

**Found by** the independent test of the clients, as a regression of [the sorting of results](bug-113-tool-result-dropped.md). The items `function_call c1`, an assistant's message,
`function_call c2` and their two outputs gave a prompt with the results c2, c1. The notation has no ids, so each answered the other call.

**Cause.** The sort knew only the calls of the last message, and put a result with any other id last. For the same reason it disturbed results whose calls shared an id, or one of which had a wrong id.

**Fix.** The sort uses the calls of all messages since the previous results. If two of them share an id, or a result with an unknown id could answer a call that has none, the results stay as they were sent.

**Test.** All 16 cases of `test_results_are_reordered_only_by_unambiguous_ids` failed without the fix.

**Rerun.** `clients-tool-results-swapped` exits 0.
