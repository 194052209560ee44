# Bug 104: a user's text could write control tokens

**Found by** the independent clients test. A control token between U+F0000 and U+F0001 in a user or tool message became the real token, so untrusted text could write a system turn.

**Cause.** `transformers` puts those two characters around a control token that must stay text. The tokenizer inferred from "marking changed nothing" that no control token was
spelled, but marking also leaves text unchanged that already has the markers.

Three more ways to the same result came from reading the code, and reproduced on 022d613:

- A template that writes a value as ASCII JSON or as a Python literal escaped the markers, and left the token between them bare.
- Marking removes a text's own markers, which could join characters that the normalizer then made a control token, after the check for that.
- A template could complete a token from part of one, by putting `>` after a text or by deleting a piece of it.

**Fix.** The rendered text decides how it is encoded, and escaped markers count as markers. The normalizer's check follows the marking. If a user's text has the first or last character
of any control token, the chat is rendered again without those characters, and is refused if the real rendering has more control tokens. The first version missed `<|{{ message.name }}|>`,
so that rendering also replaces every `name`.

**Tests.** `tests/model/test_chat_template.py`. One of its cases tries all 625 sequences of four markers, tokens and parts of tokens in three templates.

**Rerun.** The reproduction script `user_text_becomes_control_tokens` exits 0.

## Both delimiters from the template

That comparison could not see a token whose first and last characters both came from the template: with `<{{ content }}>`, the content `/s` became `</s>`. So did a schema's key in `<{{ key }}>`.

**Fix.** The comparison is replaced. A trial rendering also marks the whole tokens in the template's source, in its variables and in assistants' content, so any token that stays unmarked was assembled.
Most templates assemble none. Otherwise a second trial replaces all of the users' text with one inert character, and only the tokens that it assembles too are accepted, such as `'<|' + role + '|>'`.
The inert strings still equal their originals, so a template finds its keys and types. Both trials also count what the normalizer makes a token.

Not chosen: comparing the real rendering with the inert one. It would refuse a template that writes a token because of a word in a message.

**Tests.** The six cases of `test_content_between_the_templates_delimiters_is_no_control_token` and `test_text_that_the_template_and_the_normalizer_complete_is_refused` failed before the fix.
100 chats with tools and spelled tokens have the same ids before and after it, in each of the published templates of Granite 3.1 and SmolLM2.

**Cost.** Every chat now has a trial rendering, where only one with a delimiter had. 1,021 messages with delimiters took 0.04 s of CPU in Granite's template, against 0.07 s.
A template that assembles one of its own tokens only for certain content is refused for that content.
