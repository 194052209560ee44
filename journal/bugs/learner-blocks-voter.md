# A restarted etcd voter waited without end for a rejoining learner

**Superseded** by [one history per store id](../store-id.md), which removed the mechanism and its expected failure.

**Found by** a tester of the operator's tools, on real processes, in 3 of 3 runs.

**How it showed.** An omitted host returned. Before its member's promotion, the follower's etcd was killed once. Requests got `store_unavailable` until the returned host restarted,
and the follower logged "waiting for store-2 to catch up first". Nothing was lost.

**Cause.** `choose_source` lets no member start empty beside one that is behind, since they could elect each other. It counted the learner, which records no generation and so always ranks as behind.
The learner had no leader to catch up from, because the quorum needed the waiting voter.

**Fix.** A running peer does not count if the other running peer lists it as a learner. That list can lack a committed promotion, so one of two conditions must hold too:
the learner has that voter's whole log, or the voter has applied its commit index and the learner has no later entry. The restarted voter still starts empty.

| Option | Outcome |
| --- | --- |
| Trust the member list alone | Not built: a promoted member that is behind could win the empty member's vote |
| Stop a learner that has no leader | Not built, for lack of time. It would also remove the limit below |

**Test.** `test_voter_that_is_behind_does_not_wait_for_a_learner`. Its two learner cases fail without the fix. In the other three, the peer may be a stale voter, and the member still waits.

**Rerun.** The tester's script had three voters and whole replays in 3 of 3 runs: 3 s after each of two kills of etcd, and 9 s after a kill of its host.

**Cost.** Up to two more requests per check, only while both peers run and one has no generation.

**Later.** [An omitted member keeps its id](omission-in-running-cluster.md), so this case has no learner any more. One arises only if 0.1.0 was stopped between a member's removal and its promotion.

[Its status request failed without a leader](status-needs-leader.md), so the second condition never held until that was fixed.

**Still open** for that learner. The wait remains if its log is incomplete and either ends among the voter's unapplied entries, or that voter has restarted too and answers no status request. Restart the learner's host then.
Nothing is lost. The case `learner-that-copies-from-a-restarted-voter` of the test is an expected failure.

Reading the promotion from the voter's log was not built: the wait would remain while that entry is uncommitted. Nor was the learner's restart by its launcher, which would poll both peers whenever any member is down.
