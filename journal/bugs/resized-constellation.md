# A resized constellation changed saved traces, and forgot the drains

**Found by** the independent test of the store, on real processes and without a fault. With 10 satellites per plane instead of 8, a replay's trace named other satellites. With 2 planes instead of 6, the replay was cut.

**Cause.** A node's id is its index in the running scenario. Saved tokens held ids, which the API converted with the current names. The drains held ids too, and so were saved per deployment, whose digest changes with any setting.

**Fix.** A traced token carries the names of its satellites, and the API no longer sees the scenario. The drains are names under `control/v1/drains`, and a start converts the earlier record of the previous deployment.
A drain of a node that the scenario lacks stays listed, and applies again if that node returns.

Tokens of earlier releases have no names. The first station that uses a store saves its table under `satellite-names/v1`, and those tokens keep that table.
If the upgrade itself resizes the constellation, nothing in the store has the earlier names. An id beyond the table is then `node-ID`, and the replay is whole.

| Rejected | Why |
| --- | --- |
| One table per stream | A suspended stream can continue in another constellation |
| One table per range of epochs | A token's meaning would depend on a second key, and on a restore's epoch numbers |
| Ids from plane and slot everywhere | Routing indexes arrays by id |

**The other saved values.**

| Value | After a resize |
| --- | --- |
| Plans and lane records | They have ids, but belong to one deployment |
| The rollout | [Moves to the new deployment](../deployment-change.md) |
| A satellite's manifest and blocks | Its directory has its name, and a new first placement preloads it again |
| `probes/ID`, the controller's lease | No id in them is read |
| Usage, retention, clock history | No node ids |

**Tests.** `tests/runtime/test_resized_constellation.py`, two tests of names in `test_streams_upgrade.py`, and `test_start_converts_the_drains_of_an_earlier_release_once`.
On real processes, a trace and two drains that 6d5362c saved were equal after the upgrade, and again after a resize.
