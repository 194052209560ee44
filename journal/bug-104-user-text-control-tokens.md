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

**Cost and limits.** With the trial renderings of [bug 113](bug-113-tool-result-dropped.md), 1,021 messages took 0.16 s in Granite's template, against 0.10 s. The comparison cannot see a
token whose first and last characters both come from the template, around any other text than a `name`.

**Still open.** With the template `<{{ content }}>`, the content `/s` becomes the token `</s>`.
`test_content_between_the_templates_delimiters_is_no_control_token` shows it, as an expected failure.
