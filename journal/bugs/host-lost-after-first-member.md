# A start waits for a host that is lost after the first etcd member has started

**Superseded** by [one history per store id](../store-id.md), which removed the mechanism and its expected failure.

A regression of 5b1d8bf, which stays, because [the bug that it fixed](omission-in-running-cluster.md) could lose writes.

**Found by** the independent test of that fix, in 2 of 2 runs on three launchers. All started with `--accept-stale-store`, and b's log was behind. Host c was killed as soon as a's etcd process existed.
No store served 60 s later, and b logged "store-0 still accepts that member". Restarting a and b, as that message says, recovered every stream. If c is lost earlier, the store serves after 25 to 35 s.

**Cause.** store-0 compared all three disks, so it runs without a fence, and store-1 rightly refuses to omit store-2 beside it. Nothing restarts store-0.

**No fix was attempted**, for lack of time. Its launcher could restart it while the cluster has not started.

**Test.** `test_start_continues_if_a_host_is_lost_after_the_first_member_has_started` is an expected failure. It has no launcher, so that fix would need a test of its own.
