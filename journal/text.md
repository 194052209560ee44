# Prompts, reply text and checkpoint files

## Problem

8b50e60 read `tokenizer.json` with `tokenizers`, rendered templates in its own Jinja environment, and decoded replies
with `DecodeStream`. Its tests used two byte-level tokenizers (the stand-in's and Granite's) and templates without
options, so they missed all of this:

- With byte fallback, `<0xE6> <0xB9> <0x96> <0x80> ▁river` raised in `DecodeStream` and ended the station.
- A completion lost its first space, because the reply was decoded as the start of a text.
- `tools` was undefined instead of `None`, `{% generation %}` did not compile, `tojson` escaped HTML, and
  `special_tokens_map.json` and `added_tokens.json` were not read.
- A user message could spell the end-of-turn and role tokens, and so forge a turn.

## Loading

Measured on a shared host, two runs each, as the import alone:

| Option | Time | Memory | PyTorch |
| --- | --- | --- | --- |
| `AutoTokenizer` | 2.8 to 2.9 s | 220 MB | Imported whenever it is installed |
| `AutoTokenizer`, with `torch` hidden in `sys.modules` | 1.1 s | 28 MB | No, but it stays hidden from the rest of the process |
| `TokenizersBackend` (chosen) | 0.65 to 0.73 s | 25 MB | No |

The first guess was that `AutoTokenizer` is safe, since `transformers` runs without PyTorch. It does, but it imports
PyTorch if it can. For Mixtral and GraniteMoe it selects `TokenizersBackend` whatever `tokenizer_class` says, unless
the tokenizer has custom code, which is refused. The tests compare with `AutoTokenizer`, so a change there shows.

The cost for the stand-in, in a process that has imported the launcher (measured, two runs each):

| | 8b50e60 | Now |
| --- | --- | --- |
| CPU to load the tokenizer, once per command | 0.07 s | 0.71 to 0.82 s |
| Memory that it adds to the parent | 35 MB | 52 MB |
| Page tables of an idle forked child | 408 kB | 436 kB |
| Private memory of that child | 1.80 MB | 1.95 to 1.99 MB |
| Encoding a chat of 97 tokens | 0.13 ms | 0.16 ms |
| Decoding one token | 1.3 µs | 3.4 µs |

The child figures come from a plain `fork` after `gc.freeze`, without the launcher's hole filling. For 1,056 satellites
they give about 0.2 GB (calculated). Loading the tokenizer in each station after the fork would save that, but costs
0.7 s at every station restart and reports a bad tokenizer only after the start. The planner needs it in the launcher anyway.

## Control tokens in messages

| Option | Result |
| --- | --- |
| `split_special_tokens` on each content | Needs the content's position in the rendered text, which a template can trim or move. It also misses added tokens without the special flag |
| `apply_chat_template(sanitize_control_tokens=True)` | Also escapes assistant messages. A reply with `</s>` in it, as under `ignore_eos`, would not re-encode to its ids, and the next turn would miss the prefix cache from there |
| A second tokenizer whose control tokens have private aliases | One native call, but a second copy of the vocabulary and our own mapping of ids. Not built |
| The library's `mark_control_tokens` and `encode_marked_chat`, on all but the assistant's content (chosen, and [later on that too](bugs/assistant-content-control-tokens.md)) | A chat with nothing to mark takes the ordinary path, and equals `transformers` exactly |

`encode_marked_chat` makes a Python call per marked token: 16,384 of them in a legal 65,536-character body took 600 ms,
against 25 ms for plain text (measured). Each gives at least one token, so more than the context limit are refused
before encoding. In a string that has a control token, the library also drops its two marker characters, U+F0000 and U+F0001.

Marking matches spellings, so it misses text that a normalizer turns into a control token (fullwidth brackets under NFKC).
Neither the stand-in nor Granite has a normalizer. Where a control token is subject to one, such text is refused.

## Decoding

| Option | Result |
| --- | --- |
| Catch the exception and restart `DecodeStream` | Needs the lost bytes from somewhere, and treats a real U+FFFD as an incomplete character |
| Decode a window of ids, and send the difference | Byte fallback turns a whole run of bytes into U+FFFD once one is invalid. Either sent text is revised, or a run of CJK text is held until it ends |
| Each token's bytes into Python's incremental UTF-8 decoder (chosen) | Constant work per token, and nothing is revised. The example gives `湖`, U+FFFD, ` river` |

A token's text comes from the tokenizer's own decoder, after a one-letter prefix, so that it keeps its leading space.
Only a token that decodes to U+FFFD is mapped to bytes by its notation.

vLLM keeps the leading space in chat replies too. Here only a continuation keeps it: Mixtral's template writes the
space before an assistant's content, so keeping it would double it in the next turn.

## Request fields and checkpoint files

The fields were listed from openai 3.80 and vLLM 0.36, and the checkpoint's keys from the source of transformers 5.27.
`logprobs: 0` had passed as neutral because `0 == False` in Python. `continuous_usage_stats` is implemented instead of
refused, since it takes two lines and benchmark clients can send it.

Two differences from `transformers` are deliberate. `do_sample` in `generation_config.json` has no effect, because a
request without `temperature` is greedy. And if that file lacks `eos_token_id`, `generate` never stops (checked),
whereas we take the id from `config.json`: a chat server that fills the context with every reply serves nobody.

A `repetition_penalty` is refused rather than implemented, because the head would need the whole history with each token.
