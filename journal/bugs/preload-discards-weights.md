# A start made satellites discard intact weights

**Found by** the independent operator tests, in three ways. Each was an outage while the fleet fetched weights over the ground links. None gave a wrong token.

| Trigger | Cause |
| --- | --- |
| A host was added after a rollout | The preload digest covers the division among hosts, so the launcher preloaded the old model over the new one |
| `state.json` was damaged after a rollout | The same, because the rebuilt file has no digest |
| A start with another `--model` was aborted | The disks were rewritten before `state.json`, so the next start skipped its preload |

**Fix.** A disk that a rollout has switched is kept, unless `state.json` says that the rollout belongs to another deployment. The launcher invalidates
the saved digest before it preloads, and a preload deletes the disk's marker and manifest before it writes blocks.

The first fix skipped every preload if `state.json` named a rollout. That covered only the first trigger.

**Tests.** `tests/runtime/test_rollout_hosts.py`, and `test_aborted_preload_invalidates_the_previous_one` in `test_changed_starts.py`.

**Rerun.** The reproduction script `operator-restart-discards-rolled-out-weights` exits 0. The set-up of `operator-aborted-start-loses-weights` fails, because it
reads a marker that a preload now deletes first. A copy that tolerates that exits 0, and is ready after 9 s. Growing from one host to two,
with weights at 1/16 of their size, took 59 s and uplinked 1.19 GB on 022d613. With the first fix it took 12 s and uplinked nothing.

**Limit.** A new host's satellites are still preloaded with `--model`, and then fetch the deployed one.
