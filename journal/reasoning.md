# Reasoning in its own field

**Problem.** A reasoning model starts its reply with `<think>...</think>`. That was returned as content, so clients showed it as the answer. With `response_format` or a required call,
the grammar forced the JSON at once: the model could not reason, and after a prompt that ends in `<think>` it wrote the JSON inside the open block.

## Where the reply is split

| Option | Outcome |
| --- | --- |
| In the station's decoder, saving two texts per token | Not built: it changes the stored tokens, and the formatters already parse calls from saved text |
| Inside the parser of calls | Not built: that parser runs only with tools, and earlier streams need its old rules |
| A stage before the parser of calls, in the formatter | Chosen |

The stage reads only saved text and the saved option `reasoning_block`, so a resume and a replay give the same events. Earlier streams lack the option, and keep their reasoning in the content.
Like a resume with tools, a resume then reads the stream from its first token. A model without `<think>` in its template or vocabulary pays nothing.

Markers are matched as text, because they are special tokens in some tokenizers, ordinary added tokens in others, and can be spelled. Only a block at the reply's start counts, so an answer can quote the marker.
The newlines next to a marker are dropped, as Qwen3's template drops and adds them.

## Grammars

The block is free text in which the reply cannot end. The constrained part follows it. The model may omit the block, and cannot write one when reasoning is off.
Before JSON, `<think>` must be the reply's first text: allowing whitespace first would let a newline commit the model to reasoning.
`orbitmesh reference` sees only token ids, and cannot tell a chat from a completion, so its input has the key `reasoning`.

## What the first design missed

`orbitmesh bench` checks a reply's text against its token ids, and would have reported every reasoning reply as wrong. `orbitmesh chat` and the dashboard would have shown nothing until the answer began.
All three send `separate_reasoning: false`, SGLang's name for the option. It is also the upgrade step for a client that parses `<think>` itself.

A `stop` string also matches inside the reasoning. The station's decoder ends the stream and knows nothing of markers, and [ignoring `stop` in parts of a reply](bugs/reasoning-and-stop-strings.md) failed before.

## Measurements

No published reasoning model could be downloaded, so the checkpoint was scripted: 42 tokens of reasoning, and 4 more. The client was the `openai` package with strict validation, on `small`.

| Measured on real processes | Bands | Fixed lanes |
| --- | --- | --- |
| A reply with the split, 3 runs | 3.02 to 3.38 s | 1.87 to 2.00 s |
| Without it, alternately | 2.91 to 3.40 s | 1.86 to 1.89 s |
| A station killed inside the reasoning, and a resume at another | The same events as a replay | The same |
| A chat and a response that 6d5362c saved | Identical events | Identical events |

The parser alone takes about 1 µs per token for 100 to 32,768 tokens, measured in one process. A run of newlines is held and scanned again for each token: 16 µs per token for 4,096 of them.
