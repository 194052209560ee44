# A restart with another chat template served it with the deployed weights

**Found by** an independent tester, on real processes. After a rollout, `deploy` refused the first weights with a corrected template, and advised a restart with them as `--model`. That restart served the deployed weights with the new template.

**Cause.** A rollout belonged to the first model's weights alone.

**Fix.** The rollout's record has the tokenizer's digest. While a lane has deployed weights, or will get them, a start or a restore with the first weights and another digest is refused before it changes the store. That error and the one of `deploy` name the same remedy: a start with the deployed model as `--model`, which discards the rollout, and then one with the new files.

**Rejected.**

- The digest in the deployment's id, so that such a start discards the rollout. This was the first fix, and [made every upgrade discard its plans](upgrade-discards-plans.md).
- Correcting only the advice would have left the mixed model for anyone who restarts without it.

**Limits.** The record of an earlier release, or a rebuilt one, has no digest. The next start adds its own, so that one start cannot see a change.
The digest covers `tokenizer.json`, the default template and four special tokens. A restart that changes only another tokenizer setting, such as the `tool_use` template, still applies it to the deployed weights. The full settings come from `transformers` and `tokenizers`, so a stored digest of them could refuse a start after an upgrade of either.

**Tests.** The three tests with `tokenizer` in their names in `tests/store/test_deployment_change.py`. The one for a tool template is expected to fail. On real processes, the restart was refused, the previous `--model` still served the deployed model, and the two advised starts gave the reference's tokens.
