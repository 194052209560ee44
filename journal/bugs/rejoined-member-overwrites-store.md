# An omitted etcd member that had rejoined before, or was not yet removed, broke the store

**Found by** reading the limits of [the removal](omitted-member-overwrites-store.md), and reproduced on real processes.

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

**Later.** Two limits were fixed separately: [a restart beside the omitted host](restart-beside-omitted-host.md), and [an omission in a running cluster](omission-in-running-cluster.md), whose other member had no fence.
