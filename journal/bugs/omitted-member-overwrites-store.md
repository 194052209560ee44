# The etcd member of an omitted host returned, and broke the store that had replaced it

**Found by** the independent test of the operator's tools. One of three hosts was frozen. The other two lost their members' disks, started with `--accept-stale-store` and confirmed streams.
When the third host continued, both members panicked with "tocommit is out of range", and requests got `store_unavailable` until a restart.

**Cause.** The proof for a start covers stopped members only. The frozen one still ran, with a later term, a longer log, and the same cluster and member ids, because etcd derives those from the addresses.
Raft let it lead. Its launcher does exit, but later than etcd's first heartbeat.

**Fix.** A member that starts without comparing a disk tells its launcher. Before that host uses the store, the launcher removes the omitted member, unless it serves the witnessed history.
etcd drops the messages of a removed id and stops its process. The member rejoins as a learner, as one that 0.1.0 had removed did already. It first removes a learner that never started, since its address may have changed.

| Option | Outcome |
| --- | --- |
| Another `--initial-cluster-token` | Not built: old disks keep their cluster id, and two empty members must agree on the token without a store |
| Raise the term above the lost history's | Not built: the old member would acknowledge entries that it does not have |
| Add the member again at once | Not built: etcd refuses that for 5 s, and an entry without a name is not found after a change of address |
| Refuse its certificate on the peer ports | Not built: etcd reads its CA only at the start, and a revocation list covers only incoming connections and needs the serial number |

**Tests.** `test_omitted_member_exits_at_its_return_and_rejoins` failed without the fix, with old and with wiped disks.
The reproduction script `operator-returning-member` failed before the fix, and passes by default, with `--old --follower` and with `--follower --long --lag`.

**Cost.** The start waits up to 1.5 s more for the omitted member's reply. The store has two voters until that member rejoins, which takes both of them, and neither can move meanwhile.

**Later.** etcd cannot remove an id that it does not list, and the removal [blocked a later start](second-omission-blocks-start.md).
[A TLS fence](rejoined-member-overwrites-store.md) has replaced it, and [a running cluster omits no host](omission-in-running-cluster.md). The test above is now `test_omitted_member_changes_nothing_at_its_return_and_rejoins`.
