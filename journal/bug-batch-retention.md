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

**Still open.** Resuming one choice by its id renews only that choice, so the others and the `Idempotency-Key` can expire before it. A saved choice does not name the others, and without a key nothing in the store connects them.
A fix needs a new stored entry, which I did not try. `test_first_choice_is_renewed_when_another_is_resumed_by_id` is an expected failure.
