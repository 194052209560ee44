# A full disk on one host hung a rollout without a reason

**Found by** the independent test of the operator's tools. With one of three hosts out of space, a lane stayed in `switching`, and `model_errors` was empty.

**Cause.** The launcher saved its rollout snapshot before it loaded the model. That write's error ended each attempt before the code that reports a missing model and fails the rollout.
The deletion of retired models came before it too, and would do the same on a read-only disk.

**Fix.** Neither write stops the loading. Both are repeated at each poll, and a failed snapshot is logged once.

**Test.** `tests/runtime/test_rollout_disk_errors.py`.

**Rerun.** The reproduction script `ops-full_disk_hangs_rollout` made no progress for 100 s before the fix. Now `model_errors` names the host and its disk.
