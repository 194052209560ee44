# Bug 618: a preempted batch line held a rollout, or failed after it

**Found by** an independent tester.

**Cause.** A refused request counts as use of its model, so that a client can still resume. A batch repeats a preempted line every second for up to a day, and a flex background response for 10 minutes, so the last lane's 30 s never passed.
If the model was retired after all, the line's stream gave `model_changed`, which the batch took as final although the line named no model.

**Fix.** A refused `flex` request no longer counts. A line whose stream has lost its model starts again under the key `BATCH\nLINE restart N`. Every run walks the same keys, so the new stream is also generated once.
A line that names the replaced model still gets `model_changed`.

Admitting the line on the emptying lane was rejected. In the tester's case the key's own `max_streams` refused it, and a removed key's line must not run at all.

**Cost.** The abandoned stream's tokens stay in the key's usage, and are not in the batch's `usage`. A flex stream outside a batch that is refused for 30 s at the end of a rollout gets `model_changed`.

**Tests.** `test_refused_flex_resumes_do_not_hold_the_last_lane` and `test_suspended_line_starts_again_unless_it_names_the_retired_model` fail without their fix.

**Rerun.** `preempted_batch_line_blocks_rollout`, also with `--removed-key`, and `waiting_batch_line_fails_in_rollout` exit 0. In the last, the line's 60 tokens were billed with the 32 of the retired model.
