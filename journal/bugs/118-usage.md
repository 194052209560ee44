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

**Cost.** Each retry of a waiting choice costs two writes to the store. A saved request has four more fields,
with defaults, so older streams open and count as before. If another stream caches the same prompt while a prefill is suspended, the resumed stream counts those rows as cached.

## The overshoot by all choices

That fix let one request pass `tokens_per_day` by 64 whole contexts, or about 460,000 tokens (calculated).

**Fix.** Choice 0 carries the most that the others can use, and is admitted only if that is less than the rest of the day's quota. So a request overshoots by at most one stream, and a refusal bills nothing.
A check of each later choice would bring back the billed refusal above. Shortening the choices would change their answers.

**Cost.** Near its quota, a key gets a 402 for a request that might have stopped early. The message says to lower `n` or `max_tokens`. Concurrent requests can still overshoot, because totals are up to 30 s late.

**Tests.** `test_other_choices_must_fit_in_the_rest_of_tokens_per_day` and `test_first_choice_has_the_highest_usage_of_the_others`. **Rerun:** `admitted_batch_is_lost_at_quota` exits 0 with the refusal.

## Two reports that need no change of the code

[Two saturated runs](../worker-check.md) counted one token more than the client for each stream that was still generating. A token is saved before it is sent and counts when it is saved, so a reading during a stream can be ahead by the tokens on their way.
Counting at delivery is impossible, because a station cannot know whether its last write arrived. I did not repeat those runs.

A tester found that `echo` with `max_tokens: 0` counts its prompt, which a changelog's sentence denied. The prompt is computed, and the response's `usage` reports it, so the documents were corrected.
