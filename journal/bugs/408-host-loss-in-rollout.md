# Bug 408: a lost or replaced host and a rollout

**Found by** the independent operations test.

**Streams got a model without a live lane.** Stations divided new streams by the lane counts in the store. A model whose only band was lost had the
fewest streams, and so stayed the choice. During a rollout the leader now sends the stations its unready satellites, and they count only the lanes that
serve by the rule of [bug 407](407-last-lane-closed.md).

Not chosen: probes of every lane by every station. At the health check's rate, a round of `lumara` would take 66 s (calculated).

**A replaced host stayed without weights.** It could load the model only from its source, which was deleted, and only its log said so. It now copies the
sealed file from another launcher, over requests that the cluster key signs, and checks the SHA-256. If that fails too, the error is in `model_errors` and
among the causes of `status`. The alert `OrbitmeshBlocksMissing` is new, and a drain does not count satellites that lack blocks.

**Tests.** `test_new_streams_avoid_the_model_whose_lanes_are_lost` on both layouts, and `tests/runtime/test_rollout_hosts.py`. The first version of the
former passed on 022d613 with fixed lanes, because two streams were too few to reach the new model. It now opens one per lane.

**Rerun.** The reproduction script `rollout_with_lost_host` exits 0, with none of 32 requests refused. `returning_host_never_gets_model` exits 0 with no missing block.

**Limit.** For up to 20 s after a loss, and while no controller leads, a new stream can still get the lost model and an explicit error.
