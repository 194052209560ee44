# A continued batch lost its finished choices early

**Found by** the independent test of the API. A request with two prompts was interrupted after choice 0, and was continued late in the retention period. Choice 0 and the `Idempotency-Key` then expired by their
old time, and a repeat generated and billed the request again.

**Cause.** The finished choices were renewed every 10 s, starting after 10 s, so a shorter continuation renewed nothing. A renewal also required an open stream, and so skipped a cancelled choice.

**Fix.** All known choices are renewed as soon as one generates, and each further one when it is found. A cancelled choice is renewed too. A request that only replays renews nothing, however long it takes.

**Test.** Both cases of `test_only_a_repeat_that_generates_renews_the_finished_choices` failed without the fix.

**Cost.** Each choice has one more renewal, and a renewal is two conditional transactions.

**Rerun.** `clients-continued-batch-expires-early` exits 0.

**A repeat that waited for capacity renewed nothing,** a lead of the same test, so choice 0 could expire during that wait. A request now renews from its first wait on.
`test_first_choice_is_renewed_while_a_repeat_waits_for_capacity` failed before.

## Resuming one choice by its id

That renewed only that choice, so the others and the `Idempotency-Key` could expire before it. The docs of 022d613 promised retention per stream only. The promise for all choices is newer.

**Cause.** Nothing in the store connected the choices.

**Fix.** A later choice saves the id of choice 0, and renews that lease together with its own. The sweep keeps a choice until both leases have expired.
Choices that 022d613 saved have no such id, and keep their own periods unless the request is repeated.

**Tests.** `test_first_choice_is_renewed_when_another_is_resumed_by_id` was an expected failure. `test_all_choices_expire_with_the_one_that_generated_last` checks the sweep.

**Rerun.** On a real `small` cluster with `retention_s = 70`, the unfinished choice was resumed by id 65 s after a disconnect. 45 s later, before the fix, one choice had a 404 and a repeat was billed 35 tokens.
With the fix, both had a 200 and the repeat was billed none.

**Cost.** A later choice has one more entry, and two more conditional transactions per 10 s of generation. A sweep with such choices has one more read.
