# The drain of a removed host never ended

**Found by** the independent operator test. After SIGTERM, a host was replaced by one with another name, whose station and satellites stayed drained.

**Cause.** A start ended only the drain that was saved under its own host's name.

**Fix.** It also ends those of hosts that are not in the cluster file. The operator's drains stay.

**Test.** The last start in `tests/runtime/test_rollout_hosts.py`.

**Rerun.** The reproduction script `operator-replaced-host-stays-drained` exits 0.
