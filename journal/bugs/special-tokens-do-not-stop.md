# A reply ran past a special token that should have ended it

**Found by** the independent test of 6d5362c, as two cases without a script.

**A `stop` string that spells a special token never matched,** such as `<|im_end|>`. Stop strings were matched on the reply's text, from which `skip_special_tokens` had removed the token.
The saved request now lists the special tokens that its stop strings spell. The decoder matches on their spelling, and releases only the visible characters. The list is empty in earlier streams, which continue as they began.

| Option | Outcome |
| --- | --- |
| Keep the text of those tokens | With `stop: "\n<\|user\|>"`, a `<\|user\|>` without the newline would appear in the reply |
| Match on the spelling of every special token | `stop: "<"` would end at each one, and a skipped token would split a match in the visible text |
| Match on the tokens whose whole spelling is in a stop string | Chosen |

**The tokenizer's `eos_token` ended no reply** unless `config.json` or `generation_config.json` listed it. Fine-tuned checkpoints often change only the tokenizer's, and then wrote further turns until `max_tokens`.
Loading now adds it to the model's EOS ids, so stations, satellites, grammars and `reference` agree. Three things keep the configured ids, because saved streams depend on them:

- The model's identity and digest. Otherwise every saved stream of such a model would get a 410.
- The migration of format 1, which derives finish reasons from token ids, and would have cut a saved reply at that token.
- The rule that an EOS token's text appears with the next token, from which a replay computes `text_offset`.

An unfinished stream keeps the end tokens that it has saved, and ends at the next one.

**Tests.** `test_a_stop_string_can_spell_a_special_token`, `test_the_tokenizers_eos_token_ends_a_reply_and_keeps_the_identity_of_6d5362c`, whose digests that release computed,
and `test_migration_does_not_end_a_stream_at_the_tokenizers_own_eos_token`.
