# Drafted calls, stop strings in JSON, and an ignored option

**Found by** the independent tests, as three leads without a script. Each reproduced on 022d613 in the test named below, with a scripted reply behind the real HTTP server.

**A call inside `<think>` was returned as real.** The parser knew nothing of reasoning. If a reply with free text starts with `<think>`, or its prompt opens that, everything up to `</think>` is now content,
and the grammar leaves it free too. The mode is saved in version 3 of the response options, so a stream of version 2 replays its calls as before.
Tests: `test_a_call_inside_reasoning_is_content`, `test_only_calls_after_the_reasoning_are_constrained` and `test_a_stream_with_options_of_version_2_keeps_its_calls`.

**A `stop` string cut constrained JSON,** and the reply ended with `stop` as if it were whole. The reply still ends before the first match. If that leaves enforced JSON, a call's arguments or a required
call incomplete, `grammar_failed` now replaces the finish reason. The formatter derives that from the saved tokens and the call parser's state, so every replay agrees, and the station's decoder knows nothing
of markers. Streams with options before version 3 replay as they were sent.

| Option | Outcome |
| --- | --- |
| Ignore `stop` in constrained text | Built first, and removed. The reply went past a match, `stop: "</tool_call>"` no longer gave one call as in 022d613, and a marker that was drafted in `<think>` disabled `stop` |
| A 400 for `stop` with a grammar | Not built: it breaks clients that always send `stop` |
| End with `length` | Not built: the schema is promised unless `max_tokens` cuts the reply, and a client would raise that limit in vain |
| Mask the stop strings | Not built: it changes sampled tokens against `reference`, and a schema may require the string |

Tests: `test_a_stop_string_inside_enforced_json_is_an_error`, `test_a_stop_string_outside_enforced_json_ends_the_reply` and `test_a_stop_string_applies_to_free_text_after_reasoning`, of which 8 cases failed
with the first fix. Cost: a program that cut its JSON on purpose gets an error, and has the text only if it streams. A resume with `stop` and a grammar reads all earlier tokens.

**`return_tokens_as_token_ids` was ignored.** It is not implemented, and now gets a 400 like other such options. Test: `test_return_tokens_as_token_ids_is_refused`.

**`ignore_eos` appended `</s>` to constrained JSON,** a later lead. After a grammar's end only EOS tokens follow, and `ignore_eos` made their text the default. With a grammar, `skip_special_tokens` now
defaults to true. The saved request has the resolved value, so earlier streams keep their text. An explicit `false` still shows the tokens. Test: `test_ignore_eos_adds_no_text_to_enforced_json`.

**Rerun.** On a real cluster, a `stop` string inside a `const` gave `grammar_failed`, and `ignore_eos` gave the bare JSON.
