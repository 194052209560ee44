# The parser omitted the rest of a reply after an unclosed call

**Found by** the independent test of issue reports. A call lacked its outer brace, and the well-formed call after it was in neither `tool_calls` nor `content`.

**Cause.** The parser discarded everything between a call's arguments and its closing brace. A reading found two more omissions: `{"name": "f", "city": "Oslo"}` became a call without arguments, and
a marker after the last call vanished.

**Fix.** The parser holds such text, and omits it only if it is notation: brackets, separators, markers, `id` and `type`. The rest becomes content. A marker outside a string ends an unclosed object, so the next call is parsed.

**Saved streams.** A response's events are numbered from the parser's output, so a resume of an earlier stream needs the earlier output. Options of version 4 select the new parser, and `legacy_call_parser.py` serves the others.
A flag in one parser would have been shorter, but every later change would then have to preserve both outputs.

**Tests.** `test_damaged_calls_lose_no_word_in_any_split` damages 1,500 seeded replies, and requires each word once in the output, and one output for every split. It and `test_a_call_after_an_unclosed_call_is_parsed` fail with the earlier parser.

**Limit.** The parser reads text. With `skip_special_tokens`, it also omits a special marker from free text if the model has spelled it in ordinary tokens.
