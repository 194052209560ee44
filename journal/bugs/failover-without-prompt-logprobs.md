# A failover skipped the prompt's log probabilities

**Found by** seed 706 of the bands, the only failure among 1,000 at 2157a60 (simulated). A request for its prompt's log probabilities got `internal_error` instead of its first token. No token was wrong or lost.

**Cause.** The stream had no saved token, but an earlier generation had left a complete replica. The new generation took that replica's rows and skipped the prefill, which alone yields those log probabilities.
Every other source of rows is limited to the positions that have them.

**Fix.** A generation that lacks them does not fail over, and computes its prompt.

**Test.** That seed, and `test_generation_fails_over_only_with_its_prompts_log_probabilities`.
