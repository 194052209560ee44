# Cached rows went unused in three cases (fixed, except after a removal)

**Found by** independent testers, on real processes at 7519c25f. No token was wrong.

| How it showed | Cause | Fix | The tester's script afterwards (real processes, `small`) |
| --- | --- | --- | --- |
| Five simultaneous `priority` prompts each computed their 800 common tokens. So did `flex` prompts | No priority prompt waited for a job, and no flex prompt announced one, because the job could be of a later tier | A job's rank begins with its tier | One prompt computed them, and the last first token took 7 s |
| After `prefix add` or `prefix remove`, a next turn computed its whole conversation | A copy compared page digests, whose chain depends on `public_row_count`. The index stopped at the first block that it did not know | A scope's digests no longer depend on that count | Both next turns reused all 579 rows |
| With a template that inserts the date, a public prefix matched nothing after midnight, and stayed `cached` | A station encoded it once | A station renders it every second, and encodes and refreshes it when the text has changed | Another key reused 96 tokens after midnight, and the first had 112 before it. The script accepts one block less |

## Tiers

A prompt waits for a job of its own or an earlier tier. It asks a job of a later tier once for its finished rows, and starts its own job from those.
That job has the lower rank, so the other prompt closes its job and waits. Each row is computed once, and no prompt waits behind a later tier's backlog.

| Not chosen | Why |
| --- | --- |
| Wait only within a tier | A priority prompt would repeat what a default one has nearly finished |
| Raise the awaited job's tier | Its other positions would get that tier too, and the scheduler and the workers would need a tier that changes |

**Cost.** Asking a later tier's job takes a round trip between two stations and up to two ticks, or 2 s once if that station is silent.

## Changes of the public prefixes

A satellite serves a stream's rows under a digest with the scope at every length, and under one without it only up to that stream's `public_row_count`. A copy uses the first kind if its source has any private row.
The index looks from the last block backward, and a stream also announces the scoped digest of its last public block, for a conversation that ends within the next one.
A next turn does not inherit the public digests of the turn before it, which its satellites might refuse.

**Not chosen:** keeping the previous turn's count. A key would then never move to a prefix that was added, since each of its new conversations matches an earlier one at least as far.

**Cost.** The first turn after a change copies its rows within each satellite, because page digests still depend on the count. A lookup that misses hashes the whole prompt.

An independent tester then found two more cases on real processes:

| Case | `cached_tokens`, and without the change | State |
| --- | --- | --- |
| A next turn while the prefix is pending, of a conversation that ends within a block of its public rows | 0, 131 | Fixed, and checked in the simulator only. A lookup also tries the scoped digests of the block after `public_row_count`, which costs up to 16 hashes while the public rows are not cached |
| After a removal, a prompt shares only a part of the former prefix with its key's earlier prompt | 130, 176 | **Open.** Only the last public block has a scoped digest |

Announcing a scoped digest for each public block should fix the second, and was not tried. It would double those digests for every stream (94 more at 1,500 tokens, of a limit of a million in all), to save each key one prefill after a removal.
The tests are `test_conversation_keeps_its_rows_while_its_prefix_is_pending` and `test_prompt_reuses_a_part_of_a_removed_prefix`, which is expected to fail.

## Dates

Rendering the text is much cheaper than encoding it, which takes 20 ms for 1,500 tokens. After a change, a prefix is not compared for one refresh interval, so a template with seconds cannot keep it from being refreshed.
Requests between midnight and the end of that refresh compute the new rows once for all keys, as after `prefix add`.

**Tests.** `test_simultaneous_prompts_compute_their_prefix_once` for each tier and `test_prompt_continues_the_job_of_a_later_tier_which_then_waits_for_it` in `tests/bands/test_shared_prefix.py`.
`test_conversation_keeps_its_rows_across_changes_of_its_prefix` and `test_prefix_follows_the_date_that_its_template_inserts` in `tests/station/test_public_prefixes.py`.
