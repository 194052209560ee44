# A start that never reached its store overwrote rolled-out weights

**Found by** the independent rollout test. After a rollout, it started with the new model as `--model` and a wrong etcd address, and sent SIGINT. The usual command then
fetched 1.7 GB, and was ready after 63 s instead of 9 s, with weights at 1/16 of their size.

**Cause.** The launcher preloaded the disks before the store had answered. [The earlier fix](preload-discards-weights.md) repeats the preload at the next start,
but that writes `--model`, while the store's lanes have the deployed model. The report also suspected the rollout snapshot, which is discarded only after the store's answer.

**Fix.** A start that replaces an earlier preload starts the store first, and the other nodes once it is usable.

**Cost.** Such a start no longer preloads while the store starts.

**Test.** `test_start_keeps_the_previous_preload_until_the_store_answers` in `tests/runtime/test_changed_starts.py`.

**Rerun.** The reproduction script `models-aborted-start-after-rollout` exits 0: nothing is fetched, and the cluster is ready after 11 s.

## A start that is aborted after the store has answered

That start has begun to replace the weights. A return to the earlier options preloaded `--model`, and then fetched the deployed model: 192 MB on a real `small` cluster.

**Fix.** A preload writes the model that the directory's rollout snapshot gives the satellite's lane, from the copy in `models/`.

**Test.** `test_return_from_an_aborted_preload_fetches_no_block`. The real case now fetches nothing.
