# Bug 405: a damaged rollout record crashed every start

**Found by** the independent operations test. After one flipped bit, the launcher deleted its copy of the model and exited with a `KeyError`.

**Cause.** A damaged record was read as an empty one, whose target is the first model. A new leader also saved that empty record.

**Fix.** While the record has a wrong checksum, or omits a model that a lane has, a launcher deletes and loads nothing, and refuses `deploy` with the
key's name. The leader rewrites it from its own copy if it has read one in this term. Otherwise it rebuilds it from the lanes, in the direction of
their latest change, with the names under `models/v1/`.

The same mistake was in the repair of a lane's record, which returned the lane to the first model. It now gets the rollout's target.

**Tests.** `test_new_leader_keeps_the_model_despite_a_damaged_record` in `tests/control/test_rollout_recovery.py`. Its three cases fail on 022d613.

**Rerun.** The reproduction script `damaged_rollout_record_blocks_start` exits 0.

**Limit,** now only if [its copy](511-damaged-operator-records.md) is damaged too. A rebuilt record loses a deploy or a cancellation that had changed no lane yet. If lanes have both models, `deployment.error` says that it was rebuilt.
