# Omitted reasoning was readable in `logprobs`

**Found by** an independent tester: with `include_reasoning: false`, a chat's `logprobs.content` spelled out the reasoning. `/v1/responses` already dropped those entries.

**Cause.** The chat's formatter listed every token.

**Fix.** It drops the tokens up to the end of the block. Tokens that may still start a block, such as `<` or a newline, wait for the token that decides it. Response options are now version 6,
and earlier streams replay the bytes that they were sent with. `return_token_ids` still returns every id, which is how a client verifies a stream.

**Test.** `test_omitted_reasoning_has_no_logprobs`, whole, streamed, resumed and with version 5. **Rerun:** the tester's script exits 0.
