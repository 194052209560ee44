# Bug 113: a template dropped tool results

**Found by** the independent inputs test. With the roles of Granite 3.0's template, two requests with different results had the same prompt.

**Cause.** A template that named a call marker was assumed to render the role `tool`. The same assumption applied to tools and calls, and nothing checked system messages either.

**Fix.** Each request that has such a part is first rendered with a sentinel in its place. If the sentinel is missing, results get the role `tool_response` or become user messages, calls become
content, tools become instructions, and a system message starts the next user message.

The first version refused a chat whose system message was omitted. That would break every conversation with such a template, although its text can be delivered.

**Test.** `test_nothing_that_a_template_omits_is_lost`, which fails on 022d613. A prompt with all four parts has the same tokens as before in the published template of Granite 3.1.
The download of Granite 3.0 failed, so its own template was not tried.

**Rerun.** The reproduction script `granite_30_tool_result_dropped` exits 0, and both prompts have their result.

**Cost.** Up to five more renderings, and a prompt that differs from that of `transformers` where this omits input.

**An empty system message lost the tools,** as the independent test of the API found later. It passed the trial because it had no text to lose, and then received the instructions. The trial of system messages
now comes last. The same test covers it, and failed before.

**Results as text lost their `tool_call_id`,** a lead of the same test. Results that a client sent in another order than the calls then appeared to answer the wrong call. They are now sorted by their calls.
The ids stay omitted, because the notation of the calls has none. `test_results_that_become_text_follow_the_order_of_their_calls` failed before.

**Rerun.** `clients-empty-system-message-drops-tools` exits 0.

**That order missed Granite,** as the second independent test of the API found. It applied only to results that became user messages, but Granite's and Hermes's templates render the role `tool` without ids too.
Results are now sorted for every template, so a Mistral prompt with results out of order changes as well. The test is now `test_results_follow_the_order_of_their_calls`, and covers each kind of template. Three of its cases failed before.
