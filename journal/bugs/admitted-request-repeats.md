# A repeat of an admitted request got a 402, or new choices

**Found by** the independent check of the fixes of bugs 118 and 125. Both cases follow from my making choice 0 stand for its request.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Short prompts used up `tokens_per_day` while prompt 0 was in its prefill. After one broken connection, the repeat got a 402 without the ids of the billed streams | Only a token proved an earlier admission | Every generation that continues a saved stream is exempt |
| A request that outlasted the retention lost its `Idempotency-Key`, and a repeat generated and billed it again | Choice 0 expired by its own last token | A running request renews the leases of all its streams every 10 s |

**Tests.** `test_admitted_stream_without_a_token_resumes_beyond_tokens_per_day` and `test_first_choice_does_not_expire_while_the_others_run`. The reproduction scripts
`api-admitted-batch-refused-on-repeat` and `api-batch-key-expires-while-running` exit 0.

**Cost.** One write per choice every 10 s. A choice that was ended with `DELETE` is not renewed.
