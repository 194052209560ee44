# Tool results in the right order reached the model swapped

**Found by** the independent test of the clients, as a regression of [the sorting of results](113-tool-result-dropped.md). The items `function_call c1`, an assistant's message,
`function_call c2` and their two outputs gave a prompt with the results c2, c1. The notation has no ids, so each answered the other call.

**Cause.** The sort knew only the calls of the last message, and put a result with any other id last. For the same reason it disturbed results whose calls shared an id, or one of which had a wrong id.

**Fix.** The sort uses the calls of all messages since the previous results. If two of them share an id, or a result with an unknown id could answer a call that has none, the results stay as they were sent.

**Test.** All 16 cases of `test_results_are_reordered_only_by_unambiguous_ids` failed without the fix.

**Rerun.** `clients-tool-results-swapped` exits 0.

## Results in several groups

**Found by** a review of that fix, as a lead. With the calls a and b, the result a, the call c and then the results b and c, the prompt had c before b.
With an assistant's message between the results b and a, they stayed reversed.

**Cause.** Each assistant's message after a result discarded the calls that were still unanswered, and only consecutive results were sorted.

**Fix.** A call is kept until it has a result. The results of one message's calls also exchange their positions across groups.

**Not chosen.** Sorting all results of a conversation would let one late result shift those of every turn after its call. So a late result of another message stays in its group.

**Test.** 16 cases of `test_results_in_several_groups_follow_the_order_of_their_calls` fail without the fix. **Rerun:** a real cluster's prompts had the right order in three such conversations.

## An id from an interrupted turn

**Found by** the independent test of the clients. An unanswered `call_0` before a user's message made the next turn's `call_0` ambiguous, so reversed results stayed reversed.

**Fix.** Only ids after the last user's message can repeat each other. **Test:** the case `A ? AB b a` fails without it. **Rerun:** the tester's script passes on a real cluster.

## Repeated, wrong and missing ids

**Found by** a review of this file. One ambiguous id left all results as they were sent, so a result with a right id could answer another call. So could any result after a call that had none.

**Fix.** Results with one id answer its calls in order, and those with unknown ids the turn's remaining calls. A message's calls without a result follow its others. An invented empty result would tell the model something false.
Among results with the same id, or with unknown ones, their order is the only information.

**Tests.** Three new cases of `test_results_answer_the_calls_with_their_id_and_otherwise_the_rest`, which replaces the first test above, and `test_call_without_a_result_takes_no_other_result`.

## An unanswered call took a later message's result

**Found by** an independent tester of the fix above. After an unanswered `call_0`, the next reply's `call_0` and `call_1` had each other's results. So did two calls with one wrong id. 7519c25f rendered both correctly.

**Cause.** A result answered the oldest pending call. The call that it belonged to then counted as unanswered, and moved behind the others.

**Fix.** If there are more candidates than results, those of the latest messages are answered. **Not chosen.** If a call replaced every pending one with its id, one reply that is split into several messages would lose calls.

**Test.** All 20 cases of `test_unanswered_call_takes_no_result_of_a_later_message` fail without the fix. **Rerun:** the tester's script exits 0.
