# A restart with another chat template served it with the deployed weights

**Found by** an independent tester, on real processes. After a rollout, `deploy` refused the first weights with a corrected template, and advised a restart with them as `--model`. That restart served the deployed weights with the new template.

**Cause.** A rollout belonged to the first model's weights alone.

**Fix.** The deployment's id also names the tokenizer's digest, whose form never changes. A start with another one discards the rollout with a warning, as it does for other weights. Correcting only the advice would have left the mixed model for anyone who restarts without it.

**Limit.** An id of an earlier release names no tokenizer, so the first start after the upgrade cannot see such a change.

**Test.** `test_first_model_with_another_tokenizer_is_not_combined_with_the_deployed_weights`. The tester's script exits with 0.
