# `reasoning_effort: "none"` did not turn reasoning off

**Found by** the independent test of 6d5362c, with a scripted checkpoint whose template has `enable_thinking`, as Qwen3's has.

**Cause.** The value was listed as neutral, which is true only of a model that never reasons. No request field reached the template.

**Fix.** `reasoning_effort`, `reasoning.effort` and the switches in `chat_template_kwargs` are one setting, which sets `enable_thinking`, `thinking` and `reasoning_effort` together.
Passing the variable alone would leave the bug in the templates that have no switch:

| Template | Reasoning off | Reasoning on |
| --- | --- | --- |
| Has a switch | The switch | The switch |
| Always ends the prompt with `<think>` | The station closes the block | Unchanged |
| No switch, but the template or the vocabulary has `<think>` | The station adds an empty block | Unchanged |
| None of these | Unchanged | 400 |

A trial rendering with the variables on and off decides whether there is a switch. A search for the name was rejected, because `thinking` also occurs as prose and as a local variable.
Banning the token `<think>` was rejected too: `orbitmesh reference` would need that bias, while a changed prompt is visible in `prompt_token_ids`.

**The other fields.** Every field that the schemas, the `openai` package's types and the list of ignored fields name was read against the code once.

| Field | Was | Is |
| --- | --- | --- |
| `reasoning.effort` on chat | Ignored | Applied. On completions, a 400 |
| `reasoning.mode`, `reasoning.context` | Ignored | A 400 unless they have the default |
| `tools` and `tool_choice` with a text `prompt` in `/tokenize` | Ignored | A 400, as on completions |
| `truncation` on chat, `include_reasoning` | Ignored | See [truncation](../truncation.md) and [reasoning](../reasoning.md) |
| `seed: -1` | One fixed seed, so every reply to a prompt was the same | The station draws one, as vLLM and llama.cpp do. For `reference`, which draws none, and as `2**64 - 1`, it stays a seed |

Other servers' own options, such as `mirostat`, remain unknown fields, which are accepted.

**Tests.** `tests/api/test_template_fields.py`, and the case `seed: -1` of `test_options_reach_the_station`. No published reasoning model could be downloaded, so the templates are written for the tests.
