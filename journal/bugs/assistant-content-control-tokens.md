# A reply that a client sent back became control tokens

**Found by** an independent tester. A model spelled `</s>` in four ordinary tokens, `orbitmesh chat` sent the reply back, and the next prompt had the real token.
So a user or a tool result that made the model repeat a spelling could forge a turn.

**Cause.** An assistant's content was trusted, so that a reply under `ignore_eos` would re-encode to its own ids and hit the prefix cache.

| Option | Result |
| --- | --- |
| Mark the reply in `chat` and the dashboard | Leaves every other client open |
| Keep all of an assistant's content as text | About half of the main job's replies have an EOS in their text ([calculated](../stand-in.md)), and their next turn would prefill the rest again. Qwen3's template would no longer find the reasoning that it removes |
| Move leading reasoning into `reasoning_content` | Loses it with a template that ignores that field, and `continue_final_message` could not continue reasoning |
| Text, with two exceptions (chosen) | The markers of reasoning at the content's start stay tokens, and cannot end a turn. With `ignore_eos`, an EOS does too, but no role's token |

A template that splits content at a marked token left a private-use marker in the prompt. Such a prompt now takes the path that removes markers.

**Cost.** A program that wrote control tokens into an assistant's content must send token ids to `/v1/completions`. A reply under `skip_special_tokens: false`, or one of a real
model that continues past its EOS with a role's header, misses the cache from that token. A completion's `prompt` has no roles, and still takes control tokens.

**Tests.** `test_reply_that_a_client_sends_back_cannot_forge_a_turn`, and in `tests/model/test_chat_template.py` the assistant's cases. **Rerun:** the tester's script exits 0.
