# The grammar and the model disagreed on where a call starts

**Found by** the independent test of issue reports, with Granite 3.1.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With tools and `response_format`, the model never called, and invented the result | [Bug 112](112-strict-calls-not-enforced.md) was fixed only for free text. Other grammars allowed only `<\|tool_call\|>`, and the model writes `<tool_call>` | Every grammar allows every marker, in every spelling |
| Text that mentioned a marker was forced into a call | The marker alone ended the free text. That was the recorded cost of bug 112 | A call starts at `{"` after a marker or a call, as in the parser |
| Found while fixing those: text after a Hermes call was forced into a second call | After the newline, only a marker was allowed | Text can follow calls. Where it cannot, EOS can follow the whitespace |
| So was an indented call, or one without its array, into the one spelling | The call's head was a literal | The head ignores whitespace, and the brackets are optional |
| On a real cluster with those fixes, a question about two cities and `parallel_tool_calls: false` gave an invented argument, `"days": 10` | Granite closes a call and writes the comma before the next in one token. That token was forbidden, and the next best continued the object | The only call can end with a comma, which the parser omits |

The grammar no longer describes a notation. It constrains exactly the objects that the parser takes for calls, and `CALL_SEPARATORS` serves both.

**Tests.** In `tests/model/test_grammar_valid_replies.py`. One draws 900 replies from markers, separators and calls, and requires that the grammar refuses exactly those in which the parser finds an invalid call.

**Limits.** Text that quotes a marker and an object with a key cannot be told from a call. With `response_format`, no text can precede a call, because it could also end without one. `name` is always a call's first key.
A saved stream holds its grammar, and so continues as before.
