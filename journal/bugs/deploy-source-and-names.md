# Two leads about a deployed model's source and name

**Found by** the independent operations test, as leads. The tests below reproduce both on 022d613. Neither was run on a real cluster.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `deploy` from a new path during a reversal kept the old source, so a host that could not read it would fail the rollout again | That branch changed only the intent | It replaces the model's entry too | `test_deploy_during_a_reversal_records_the_new_source` |
| `/v1/models` listed one model if both directories had one name | The list was keyed by name | The earlier one is `NAME@FINGERPRINT` | `tests/api/test_model_list.py` |

Not chosen: renaming the new model. A directory that is deployed every night would then change its id every night. The `model` of both models' streams
stays the plain name, and `system_fingerprint` tells them apart.
