# A request that could not fit closed all of a satellite's replicas (fixed)

**Found by** a reviewer who read the code at 7519c25f. A test then confirmed it.

**Cause.** `HeldRuns` closed one replica after another until the request fitted, and rejected it once none was left. A growing stream did the same.

**Fix.** It closes a replica only if the request would fit without all of them. `KvCache.can_fit_after_release` unpins their pages to count that, so pages that streams share count once.

**Test.** `test_replica_outlasts_a_request_that_would_not_fit_without_it` in `tests/faults/test_replicas.py`.
