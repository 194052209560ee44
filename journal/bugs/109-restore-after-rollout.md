# Bug 109: a restore after a rollout refused one model's streams

**Found by** the independent storage test. In a new state directory, the finished streams of whichever model was not `--model` got `model_changed`.

**Cause.** The list of models that rollouts had served was a field of `control/v1/rollout`, and a backup omits `control/`.

**Fix.** Each model has a key `models/v1/DIGEST`, which is written with the rollout record and copied by backups. Stations read these keys at
their start and after each change of the record. A launcher writes the missing ones for a record of 022d613. A damaged value loses only the model's name.

Not chosen: replaying every finished stream whatever its model. A resume under an unrelated model is promised to be a 410.

**Tests.** `tests/control/test_model_history.py`, and a real restore in `tests/runtime/test_rollout_hosts.py`.

**Rerun.** The reproduction script `restore_loses_rolled_out_streams` exits 0. In one more run, 022d613 wrote a state directory with a rollout and a
stream of each model. This code opened it without fetching a block, and both streams replayed from its backup in a new directory.

## Backups of 022d613

Such a backup has no `models/v1/` keys, so in a new directory it still replayed only the streams of `--model`. I had assumed that it says nothing about rollouts. It does: a saved request has the model id of
the deployment that created it, which is empty for `--model` and a digest only after a rollout.

**Fix.** If a backup has no such keys and one request has a digest, the restore adds a key for the model of each of its streams, before its last transaction. It reads the file once more for that.

**Tests.** The case `022d613` of `test_streams_of_both_models_replay_from_a_backup`, which now passes through a backup file and a launcher's restore, and `test_backup_without_a_rollout_is_refused_under_another_model`.

**Rerun.** 022d613 made a rollout, a stream of each model and a backup. In a new directory, under either `--model`, the other model's stream got 410 before the fix, and replays now.

**What the file cannot give.**

- The names. The other model's streams have their own `system_fingerprint`, and the name `model-DIGEST`. The old state directory still supplies the name.
- Which model a rollout replaced. So the streams of an earlier, unrelated `--model` with the same tokenizer replay too.
- A rollout whose model has no stream in the backup. That file equals one of a cluster without a rollout, for which another `--model` is promised to give 410. No fix can tell them apart. Its streams replay under their own `--model`.
