# Drafted calls, stop strings in JSON, and an ignored option

**Found by** the independent tests, as three leads without a script. Each reproduced on 022d613 in the test named below, with a scripted reply behind the real HTTP server.

**A call inside `<think>` was returned as real.** The parser knew nothing of reasoning. If a reply with free text starts with `<think>`, or its prompt opens that, everything up to `</think>` is now content,
and the grammar leaves it free too. The mode is saved in version 3 of the response options, so a stream of version 2 replays its calls as before.
Tests: `test_a_call_inside_reasoning_is_content`, `test_only_calls_after_the_reasoning_are_constrained` and `test_a_stream_with_options_of_version_2_keeps_its_calls`.

**A `stop` string cut constrained JSON,** and the reply ended with `stop` as if it were whole. Stop strings now apply only to free text, before the first call marker. A 400 would have broken clients that
always send `stop`. A marker that is drafted in reasoning also ends the matching of stop strings, if the request has a grammar. Test: `test_a_stop_string_cuts_only_unconstrained_text`.

**`return_tokens_as_token_ids` was ignored.** It is not implemented, and now gets a 400 like other such options. Test: `test_return_tokens_as_token_ids_is_refused`.

**Still open.** After such a drafted marker, a stop string in the free text that follows is ignored. The case `call` of `test_a_stop_string_applies_to_free_text_after_reasoning` shows it, as an
expected failure. No fix was tried: `ReplyDecoder` would need the reasoning mode, and saved streams must keep their text.
