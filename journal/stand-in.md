# The stand-in model

## Problem

The stand-in must expose a wrong expert or KV row, avoid loops, route unevenly by topic, agree with
`transformers`, and re-encode its replies for the prefix cache, with no training and no download.

## Shape

The executor splits attention into 16 head groups, and the KV rows of 200,000 positions, 32 layers and two
copies must fit well inside 12 GB. Heads of size 2 give 256 bytes per row, or 3.3 GB (calculated).

## Loops against agreement with `transformers`

Measured on 48 replies of 1,500 tokens. "Repeats" is the share of a reply's 8-token sequences that already
occurred in it. "Mismatches" counts the 500-token replies in which `transformers` picks another token at
least once. Some variants also raised the head's topic weight from 0.6 to 0.7 or 0.8.

| Query and key gain, output gain | Repeats, mean / worst | Mismatches |
| --- | --- | --- |
| 2, 1 | 1.6% / 26% | 0 of 16 |
| 2, 3 | 3.4% / 47% | 1 of 16 |
| 2, 5 | 22% / 88% | 1 of 16 |
| 1.5, 5 | 52% / 89% | 0 of 16 |
| 3, 2 | 0.0% / 0.3% | 4 of 16 |
| 3, 3 | 0.0% / 0.1% | 7 of 16 |
| **2, 1; first layer: queries x 4, output 0.7 of the embedding's scale** | **0.1% / 0.7%** | **0 of 24** |
| 2, 1; first layer: queries x 4, output 1.0 | 0.1% / 0.6% | 1 of 24 |
| 2, 1; first layer: queries x 8, output 1.4 | 0.1% / 2.0% | 1 of 24 |
| 2.3, 1; first layer: queries x 4, output 1.0 | 0.1% / 0.7% | 0 of 24 |

The first guess, that a larger attention output would remove loops, was wrong: diffuse attention adds the
context's mean, which hardly changes, so the same words keep winning. Sharp attention in all layers removes
loops, but then tokens differ from those of `transformers`, presumably because 32 layers amplify its
rounding differences. Sharp attention in the first layer alone has exact inputs, and does both jobs. The
mismatch counts are small samples: the chosen variant's rate is low, not zero.

With the chosen weights (measured; seed 0, seed 1):

- Replacing one expert of median frequency in layer 20 changed the reply after a median of 7.5 and 5.5 tokens.
- EOS occurred every 306 and 211 tokens. It follows one word in 251, which needs no calibration.
- The most frequent expert of a layer had 23% of the activations on average, and the least frequent 5%.
- Two topics' expert distributions differed by 0.37 and 0.41 in total variation, and two samples of one topic
  by 0.12.

`--hot-expert-share` bisects one router bias per layer on 2,048 prompt tokens, in about a second. For 0.4,
the hot experts got 0.368 to 0.418 of the activations of generated tokens, 0.393 on average. That model
repeats more: 6% in the worst reply.

## Tokenizer

A unigram model with equal scores needs no training: it finds the fewest tokens. The head can emit only EOS
and whole words with a leading space, so replies re-encode by construction.

| Tokens per word (measured) | Words only | With tokens such as `, and`, `. The`, `-based` |
| --- | --- | --- |
| Tuning: Debian's fortunes `people`, `wisdom` | 1.27, 1.30 | 1.20, 1.21 |
| Tuning: the GPL, version 3 | 1.38 | 1.33 |
| Held out: fortunes `work`, `humorists`, `literature`, `science`, `education` | | 1.23, 1.25, 1.29, 1.31, 1.32 |

The held-out files average 1.28 over 59,000 words, with whitespace collapsed and attributions removed. Two of
them and the license miss the target of 1.3. The model never emits punctuation, so tokens that start with it
cannot break re-encoding.

Hiding every EOS token from the text would break the prefix cache for about half of the benchmark's replies
(calculated: 215 tokens with `ignore_eos`, one EOS in 300). Only a final EOS is hidden; the chat template
restores it.
