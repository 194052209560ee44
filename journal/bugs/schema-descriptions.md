# A schema's descriptions never reached the model

**Found by** the independent test of issue reports. For a key `value` with the description "The city of birth.", Granite repeated the user's whole sentence.

**Cause.** `response_format` became only a grammar, which has no annotations. A function's schema was always in the prompt.

**Fix.** If the format has a description, or its schema has an annotation, the first system or user message ends with both. Other requests keep their prompt, and so their tokens.
I added no system message, because that replaces a template's default one, which for Granite explains the tools. An assistant's message is never used, because its text can hold control tokens.

**Wording.** Measured with Granite 3.1 in the reference decoder, with and without a system message. The samples are small.

| Instruction | Right values, of 4 | Calls of a needed function, of 4 |
| --- | --- | --- |
| None | 0 | 4 |
| "Reply with JSON that matches this schema", before or after the message | 4 and 4 | 4 and 4 |
| "Write your final answer as JSON ...", before or after | 4 and 4 | 3 and 4 |
| "Unless you call a function, reply with JSON ...", before or after | Not run | 4 and 4 |

The first serves requests without tools, and the last those with tools. It comes after the message, so that requests with different schemas share its cached prefix.

**Tests.** `tests/api/test_schema_prompt.py`.
