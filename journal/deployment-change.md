# What outlasts a change of scenario or release

## Problem

A deployment's id hashes the model, the whole scenario and the first plan, and the rollout belonged to that id. A release that added a setting or changed a default therefore changed the id.
The upgrade then discarded the rollout, deleted the deployed weights, and served the model from before it. So did an operator who changed `service.retention_s`. Earlier releases' drains were lost in the same way.

## Design

Plans hold satellite ids, so they still belong to one deployment. A rollout says which weights replace `--model`, so it belongs to `--model`. The id now begins with the digest of those weights.

Before a launcher names its deployment in the store, it compares that prefix. One conditional transaction moves the record, commits the first plan with the lanes' models in a new epoch, and deletes the lanes of both deployments.
Stations and controllers are unchanged. A restore calls the same function.

| Option | Verdict |
| --- | --- |
| Hash only the settings that affect plans | Each new setting needs that decision, and a better planner still changes the id |
| Freeze the released serialization of the scenario | The first plan's digests cannot be frozen, and an operator's change still loses the model |
| Keep the rollout, and start the lanes from `--model` | The old model answers until a second rollout ends |
| Move the rollout to the new deployment | Built |

Each lane keeps its model if the new plan has the same lane numbers, two independent lanes and one model on each satellite. Otherwise all lanes take the target, since the rollout might never end.

## Records of earlier releases

Their id has no prefix, and cannot be computed again. Their list of models names the first model exactly, if it is one of the last two deployed, or if only two rollouts have run.
After more rollouts, any earlier model of the list passes for it. A rebuilt or truncated list accepts any `--model` but the last two. The changelog therefore asks for an unchanged `--model` at the upgrade.

## Results

Measured once each on real processes, with the directories and backups that 022d613 and 6d5362c wrote, whose deployed model's source is gone:

| Change | Result |
| --- | --- |
| A scratch build with an added setting, and a `context_limit` of 7,168 | The three cases of `test_deployed_model_continues` pass unchanged |
| Another `retention_s`, and then nine satellites per plane | The deployed model answers, and no block is fetched |

Measured once on real processes, on bands with etcd: a rollout had switched one of four bands when its source was deleted. It continued after a restart with another `context_limit`, and its model answered after a second such restart. Neither start fetched a block.

## Limits

- The copy in `models/` has the blocks of one layout and `ARITHMETIC_VERSION`. After a change of either, the model loads from its source, or appears in `model_errors`. The copy stays until then.
- A damaged record is rebuilt from the previous deployment's lanes, which loses a request that had changed no lane.
