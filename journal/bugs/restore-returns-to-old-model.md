# A restore after a rollout returned to the old model

**Found by** the independent storage test, as a lead. It reproduced on 022d613: after a rollout, the loss of the store's directory and a restore, new streams got
the old model, the new model's stream got `model_changed`, and the launcher deleted its copy of the new model.

**Cause.** Only the store knew of the rollout, and a new store starts every lane with `--model`.

**Fix.** `state.json` has an optional `rollout_snapshot` with the record and each lane's model. A launcher puts both into a store that lacks them.

**Test.** `tests/runtime/test_rollout_hosts.py`, which also requires that no block is fetched.

**Rerun.** The same steps gave the new model, and both streams replayed.

**Limit.** If a host with an empty directory initializes the store first, the lanes start with `--model`, and the restored record rolls the new one out again.
That order was not run.
