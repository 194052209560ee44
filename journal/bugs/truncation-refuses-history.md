# `truncation: "auto"` refused long conversations

**Found by** independent testers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Turn 513 got a 400, on chat, Responses and `/tokenize` | The limit of 1,024 messages applied before the truncation | It is a condition of the selection |
| Turn 31 of a chain of responses with Chinese reasoning got a 400, with 835 of 4,096 tokens used | The template omits earlier reasoning, but the saved conversation has it, and its 256 KiB were checked afterwards | That limit is a condition too |
| Every turn of `orbitmesh chat` and of the dashboard failed once the context was full | Neither asked for truncation | Both do. `chat` also drops the older half of its history at half of a body's limits |

A body still has at most 1 MiB and 8,192 objects, which bounds the work before the truncation.

**Tests.** `test_limit_on_messages_applies_after_the_truncation`, `test_reasoning_that_the_template_omits_does_not_fill_a_saved_response` and `tests/clients/test_chat.py`. **Rerun:** the three scripts exit 0.
