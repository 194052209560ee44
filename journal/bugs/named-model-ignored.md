# The old model answered requests for the new model's name

**Found by** the independent test of rollouts. `GET /v1/models` listed both models, and the `model` field chose nothing.

**Fix.** One table in `ModelChooser` gives both the listed names and the choice, for all endpoints and both layouts. A named model without a lane gives `no_lane_available`.
A station that has not yet read the rollout refuses any name, because it would take the new model's for an unknown one.

| Case | Choice | Otherwise |
| --- | --- | --- |
| Both models have one name | Each is listed as `NAME@FINGERPRINT`, and `NAME` gets either | If `NAME` meant the new one, every configured client would be refused until the first lane had switched, and then overload that lane |
| The old model's last lane is emptying | Its name is no longer listed, and gets the current model | Retirement needs 30 s without a request, so one client with the old name would prevent it |

**Cost.** Clients that name the old model stay on its lanes, so under a full load the rollout waits for them, and says so in `waiting_reason`.
A station learns of a rollout at its next poll, within 0.5 s, and until then neither lists nor knows the new name.

**Tests.** `tests/control/test_named_models.py` requests every name throughout simulated rollouts, and checks each reply against its model's reference.
On real processes with bands, over all three endpoints and up to the last lane's emptying, 72 requests for the new name got 39 refusals and 33 replies of the new model, and 63 for the listed old name all got the old one.
