# A cluster that had lost its deployed model could not roll out another

**Found by** the independent rollout test. After a rollout, it deleted the model's source, damaged the state directory's copy and restarted. `deploy` of the
intact first model was accepted, but switched no lane: "no other lane could serve while lane 0 switches". 022d613 recovers.

**Cause.** A regression of [the fix for bug 407](407-last-lane-closed.md). Since then, satellites that lack blocks do not count, so no lane served.
The rollout required another serving lane even so. Repairs and drains already compared the service before and after their change.

**Fix.** The rollout compares them too: a group may close if nothing would serve with it open either. It then has no other lane to confirm.

**Cost.** If every lane is out of service for a passing reason, one can begin to switch, and returns only with the new model.

**Test.** `test_rollout_replaces_a_lost_model` in `tests/control/test_lane_closing.py`, on both layouts. Without the fix, the rollout still runs after 300 simulated seconds.

**Rerun.** The reproduction script `models-lost-model-blocks-every-deploy` exits 0 on fixed lanes.
