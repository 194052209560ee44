# A full etcd did not start without a lost host

**Superseded** by [one history per store id](../store-id.md), which removed the mechanism and its expected failure.

**Found by** the independent test of the operator's tools. Two of three hosts started with `--accept-stale-store` and a retention of 1 s, and never became ready.

**Cause.** A regression from [starting a generation without an omitted host](omitted-host-makes-store-stale.md). The full store refused that write, so the first host's decision stayed pending.
The second host awaited it, and only running stations free space.

**Fix.** A full store keeps its generation at such a start, as it does at an upgrade.

**Test.** `test_full_store_does_not_delay_the_decision_that_other_hosts_await` failed without the fix. The reproduction script `operator-full-store-omitted-host` passes.

**Cost.** That start lacks the protection of a generation. If only the omitted host has witnessed the latest writes, its return makes the store stale, as in 022d613.
If its member still runs with a later term, only the processes of that start exclude it.

**Still open.** By the code, the omitted disk can also [outrank later writes](omission-in-running-cluster.md), if it has a term that both other disks lack. An empty directory on the omitted host avoids all three.
`test_full_store_outranks_the_disk_of_the_omitted_host` is an expected failure.

| Option | Outcome |
| --- | --- |
| Wait for the generation | That was this bug: only running stations free space |
| Start it once there is room | Not built: every running host exits at a new generation |
| Write it in a nested transaction | Not built: only older etcd releases omit those from the quota |
