# A host that dies during a cold start blocks the others (open)

**Found by** the independent test of the storage fixes, on fa76de4. Two hosts with `--accept-stale-store` still waited 80 s after the third was killed while it started (2 of 2).

**Cause,** from reading the code. The launcher waits for the nodes of every host that has ever answered.

**Not fixed, and not yet attempted.** It should skip unreachable hosts under that option, and name the host in its log.

**Test.** `test_accepted_start_does_not_wait_for_a_host_that_is_lost_meanwhile`, an expected failure. It shows the mechanism without a cluster.
