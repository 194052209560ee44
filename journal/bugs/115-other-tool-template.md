# Bug 115: `deploy` accepted another tool template

**Found by** the independent operations test. A model with its own `tool_use` template was deployed, and was then prompted with the old one.

**Cause.** The check compared only `tokenizer_digest`, which covers the default template and four special tokens.

**Fix.** It also compares what `transformers` has loaded: every named template, every special token, the serialized back end and the control
tokens. That covers `special_tokens_map.json`, `added_tokens.json` and `additional_chat_templates/`, which had the same gap.

Not chosen: extending the digest, which is a stored format, and comparing the files, which would refuse a harmless change of `model_max_length`.

**Tests.** `tests/model/test_compatibility.py`. 022d613 accepts all four of its models.

**Rerun.** The reproduction script `deploy_accepts_other_template` exits 0 with a refusal.

**Cost.** Such a model needs a restart. Two checkpoints that differ only in these settings still have one `system_fingerprint`.
