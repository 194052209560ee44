# Bug 109: a restore after a rollout refused one model's streams

**Found by** the independent storage test. In a new state directory, the finished streams of whichever model was not `--model` got `model_changed`.

**Cause.** The list of models that rollouts had served was a field of `control/v1/rollout`, and a backup omits `control/`.

**Fix.** Each model has a key `models/v1/DIGEST`, which is written with the rollout record and copied by backups. Stations read these keys at
their start and after each change of the record. A launcher writes the missing ones for a record of 022d613. A damaged value loses only the model's name.

Not chosen: replaying every finished stream whatever its model. A resume under an unrelated model is promised to be a 410.

**Tests.** `tests/control/test_model_history.py`, and a real restore in `tests/runtime/test_rollout_hosts.py`.

**Rerun.** The reproduction script `restore_loses_rolled_out_streams` exits 0. In one more run, 022d613 wrote a state directory with a rollout and a
stream of each model. This code opened it without fetching a block, and both streams replayed from its backup in a new directory.

**Limit.** A backup that 022d613 wrote does not say which models were served. In a new directory it still replays only the streams of `--model`.

That is still open. The case `022d613` of `test_streams_of_both_models_replay_from_the_keys_of_a_backup` shows it, as an expected failure with `model_changed`.
It omits the `models/v1/` keys from a simulated store, and does not read a file of 022d613.
