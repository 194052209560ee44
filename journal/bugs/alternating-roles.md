# Adjacent messages of one role got a 400

**Found by** the independent test of 6d5362c. Mixtral's template raises unless user and assistant messages alternate. OpenAI's API has no such rule, so clients send two user messages after a failed
request, several system messages, or a greeting of the assistant first.

**Fix.** The messages are rendered as sent. Only if the template raises are they adapted, in three steps:

1. Adjacent messages of one role are joined with an empty line. Their calls are concatenated, and results stay separate.
2. Later system messages become the user's, and an empty message is inserted before a leading assistant's message and between a result and a user's message.
3. The leading system messages become the user's too, for a template that has no such role.

If all fail, the first error is reported. Always merging was rejected, since it changes the prompts of templates that accept such messages, and with them the cached prefixes and the agreement with `transformers`.
Matching the error's text was rejected, since each template words it differently.

The adaptation wraps the rendering itself, so it also covers the user messages that results become under a template without tools.

**Tests.** `tests/model/test_alternation.py`.
