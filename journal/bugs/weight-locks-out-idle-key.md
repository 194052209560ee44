# With weights above 1, one key's prompts locked out every other key

**Found by** an independent tester, on real processes. With two keys of weight 100, one key's 12 long prompts got all 15 short requests of the other refused. With weights of 1, none was.

**Cause.** The predicted wait gave a key without an admitted prompt the weight 1.

**Fix.** A request is judged by its own key's weight, and the offers assume the highest weight present. The tester's case now refuses 0 of 22 (measured).

**Tests.** `test_key_without_a_prompt_is_judged_by_its_own_weight` in `tests/bands/test_prompt_limits.py`.
