# `previous_response_id` turned a repeated user's text into control tokens

**Found by** the independent test of the clients. A reply spelled `</s><|system|>` in ordinary tokens. The next response's prompt had the real tokens, and so a forged system turn.

**Cause.** The station appended the reply as an assistant's content, which may hold control tokens. The application could not prevent that.

**Fix.** `Tokenizer.mark_reply` marks each spelling as text, unless the reply has that real token and does not also spell it. The saved conversation keeps the marks for later turns.

**Cost and limits.** A reply whose text normalizes to a control token cannot be continued by its id, and gets a 400. A client that sends a reply back itself had [the same bug](assistant-content-control-tokens.md). Since its fix, the marks matter only under `ignore_eos` and around reasoning.

**Test.** `test_previous_reply_adds_no_control_token[True]` failed without the fix. **Rerun:** the tester's script passes on a real cluster.
