# The etcd member of an omitted host returned, and broke the store that had replaced it

**Found by** the independent test of the operator's tools. One of three hosts was frozen. The other two lost their members' disks, started with `--accept-stale-store` and confirmed streams.
When the third host continued, both members panicked with "tocommit is out of range", and requests got `store_unavailable` until a restart. **Fixed, except for a member that has rejoined before.**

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

**Still open.** A member that has rejoined has an id that depends on the time, as do members that 0.1.0 restarted. A new store, or disks from before the rejoin, do not list it.
etcd cannot remove an id that it does not list, yet accepts its messages. If that host is frozen during a later accepted loss, its return has the same effect as before.
`test_omitted_member_that_has_rejoined_before_exits_at_its_return` is an expected failure. The removal together with a revocation list might close that.
In a running cluster, stations may also use the store between the member's start with the option and the removal.
