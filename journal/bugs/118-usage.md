# Bug 118: usage counted what no client received

**Found by** the independent test of the clients, on 022d613, with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `n=3` with `max_streams=2` always got a 429, and each attempt was billed | The third choice was refused because of the first two | Once choice 0 is admitted, the others wait for capacity |
| 48 prompts that crossed `tokens_per_day` got a 402, and their saved tokens had no id | The quota was checked for each choice | It is checked for choice 0 only. An error after the admission lists the `stream_ids` |
| `n=4` counted four requests and four prompts, and `max_tokens=0` one token | Every stream saved the usage of a whole request | A saved request says which choice it is, and counts its part of the response's `usage` |
| A reconnect during the prefill reported half of a new prompt as cached | A generation counted all rows that it did not compute, its stream's own included | The count is limited to the prefix that *other* streams have in the index |

A related lead also reproduced: a running stream was billed under its account's old name after a rename. The name is now read for each save.

**Options for the wait.** Limiting a request to `max_streams` choices at once ignores the key's other streams and a full cluster. Retrying only while
another choice runs fails when a second request takes the freed slot. So a choice without tokens waits up to 300 s. One that has tokens waits only while
another choice generates, because the 10 s promise covers it.

**Tests.** `tests/api/test_batches.py`, `test_tokens_per_day_spares_the_later_choices_of_an_admitted_request`, `test_running_stream_counts_under_its_accounts_new_name`, and
`test_rows_of_a_streams_own_interrupted_prefill_do_not_count_as_cached`, which got 224 instead of 32 on fixed lanes. The reproduction scripts
`refused_batch_is_billed_max_streams`, `admitted_batch_is_lost_at_quota`, `usage_counts_prompt_per_choice` and `resume_inflates_cached_tokens` exit 0.

**Cost.** An admitted request can overshoot `tokens_per_day` by all its choices. Each retry of a waiting choice costs two writes to the store. A saved request has four more fields,
with defaults, so older streams open and count as before. If another stream caches the same prompt while a prefill is suspended, the resumed stream counts those rows as cached.
