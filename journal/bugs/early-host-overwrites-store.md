# A host that started first with `--accept-stale-store` replaced the current etcd store

**Found by** the independent test of the operator's tools. After a restore into new directories, one host was lost, and another had its earlier directory. That one started 35 s before the current host, both with the option.
The cluster became ready, and the streams since the restore got 404. An empty host that started first after a change of address was the same mistake: it founded another etcd cluster.

**Cause.** With the option, a member omitted both other hosts and started from its own disk. The current member then ranked best and started too. Raft knows no generations, and elected the old log for its later term.

**Fix.** A member omits at most one host, since it has no quorum alone. It then compares its disk with the second one when that arrives.
If two hosts have omitted the third, and only one member has started, the third member waits while that one runs with another generation. Reports name the omitted members for that.
A wait for any running member of an earlier generation was not built: a lagging member of the same history would block the other two.

**Tests.** `test_member_does_not_start_before_it_has_compared_a_second_disk` and `test_member_waits_while_another_generation_runs_that_has_omitted_it` failed without the fix.
The reproduction scripts `operator-early-old-host` and `operator-early-empty-host` exit 0.

**Cost.** In the second case, the operator must restart the host of the member that runs.
