# An etcd member without a leader refused the launcher's status request

**Found by** the independent test of the operator's tools, on three launchers, in 5 of 5 trials. A voter was killed while a learner's log was incomplete, and the store had no quorum until the learner's host restarted.
`status` called the remaining voter `unresponsive`. Nothing was lost.

**Cause.** `EtcdGateway` sent every call with the header that makes a member without a leader fail at once. [The rule for learners](learner-blocks-voter.md) asks exactly such a member for its status,
and took the error for "not proven". Its test mocked the gateway, and so passed.

**Fix.** That request, and the maintainer's check that a member answers, omit the header. The other status requests need a quorum, and keep it.

**Cost.** None measured.

**Tests.** `test_member_without_a_leader_counts_as_responsive` uses real etcd. The mock of `test_voter_that_is_behind_does_not_wait_for_a_learner` now refuses as etcd does. Both fail without the fix.

**Not rerun.** The tester's script needs an omission in a running cluster, which [no longer happens](omission-in-running-cluster.md).
