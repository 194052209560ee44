# A restore at the upgrade from 022d613 served the model from before a rollout

**Found by** the independent check of the promises. It deployed a model under 022d613, took a backup, lost the store, and restored under the next release. The first model answered, without a warning.

**Cause.** Only the store had the rollout's record. A backup omitted it, and the state directory of 022d613 records only that a rollout has run.

**Fix.** [Format 2](../restore.md) has the record and each lane's model. For an older backup, the start takes them from the state directory. If that shows a rollout without naming its model, the start
exits and asks for the model as `--model`.

**Not detectable.** A backup of format 1 in a new directory has no evidence of which model served last, so `--model` serves.

**Tests.** `test_restore_that_would_revert_the_model_of_022d613_is_refused` with data of that commit, `test_format_1_takes_the_rollout_from_the_state_directory`, and
`test_restore_continues_the_rollout_and_keeps_the_drains`.
