# `ready` waited for the blocks of a model that the host could not load

**Found by** a developer, when `test_rollout_fails_and_returns_if_a_host_cannot_load_the_model` failed on one core, before a release. `ready` came about 45 s late, after the failed rollout had been reversed.

**Cause.** A host that has missed a lane's switch waits for its satellites' blocks. A stop within 0.5 s of the switch can count as that, because the snapshot is not saved yet. The wait ignored that the model's load had failed.

**Fix.** After a failed load, the wait omits the satellites that need a model which the host lacks.

**Test.** `test_satellite_is_not_awaited_once_its_host_has_failed_to_load_its_model`.
