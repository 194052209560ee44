# An omitted etcd member that had rejoined before, or was not yet removed, broke the store

**Found by** reading the limits of [the removal](bug-omitted-member-overwrites-store.md), and reproduced on real processes.

**How it showed.** One host was frozen twice. Each time, the other two lost their members' disks and started with `--accept-stale-store`. At its second return, both panicked with "tocommit is out of range".

**Cause.** etcd's Raft handler checks the cluster id, which the addresses determine, and the list of removed ids. It accepts any other sender, and a new store never knew the id of a rejoined member.
The removal also needs a quorum, so stations could write before it.

**Fix.** A member that omits a peer, or finds it running with an earlier generation, starts with `--peer-cert-allowed-hostname=NONCE.store-N`. Every other host's certificate has `*.store-N`.
Launchers exchange these names. The excluded member's launcher kills it, and only then adds the name to its certificate, which etcd reads at each handshake. The next process compares its disk as usual.

| Option | Outcome |
| --- | --- |
| Put the generation in the certificate | Not built: etcd reads its requirement only at the start, and a generation begins afterwards |
| A fixed name for each omitted member | Not built: a host that has rejoined would still have it at the next omission |
| A revocation list | Not built: it covers only incoming connections, and the refused member never learns that it must exit |
| Exclude only omitted members | Built first. By the code, it missed a host that becomes reachable between the launchers' wait and the comparison of the disks |

**Tests.** `test_omitted_member_that_has_rejoined_before_changes_nothing_at_its_return` replaces the expected failure, and failed without the option, with two panics.
`test_member_excludes_a_peer_that_runs_with_an_earlier_generation` has the other rule.

**Rerun.** Three real hosts replayed 3 of 3 streams after both returns, and had three voters again, both with and without the removal at the first omission. So did a running cluster whose hosts restarted one at a time.

**Cost.** One more field in the launchers' state, and a restart of the excluded member. Only etcd 3.4.23 was run.

**Limit.** If the other two hosts restart before the omitted one has noticed their generation, they exit with "has served another store". By the code, it suffices to stop the omitted host.
The message advised only an empty directory, and now names that remedy first (`test_refusal_beside_an_omitted_host_names_the_remedy_without_loss_first`). `test_host_restarts_while_an_omitted_host_still_runs` is an expected failure.

**Still open.** In a running cluster, the member that does not restart has no fence, so stations can write before the removal protects it.
By the code, a loss needs that member to have missed the omitted one's election, the restarted one to have lost its disk, and the return to precede the removal. A removal does not cover an id that this member has missed either.
Restarting it with a fence was not built, because it may hold the only running copy. `test_no_member_accepts_the_omitted_one_once_a_write_is_confirmed` is an expected failure.
