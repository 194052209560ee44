# Bug 107: a stale etcd member outvoted the current disks

**Found by** the independent storage test. A follower died just before its host. One start without the two current disks was rightly refused, but every start with them was refused too.

**Cause.** Members compared their logs with a commit index that the launcher sampled twice a second, while clients witnessed each revision. A log could reach the sample and lack
the revision. That member and an empty one elected a leader, and the new term outranked the current logs.

**Fix.** A witnessed revision always comes with a log position that covers it. After a reply with a new revision, the client asks the member for its commit index and term, and
saves all three before it uses the reply. The sample is gone. Two gaps of the same kind showed in the code:

- Reads were not witnessed, although a replay can send a token whose writer never got its reply.
- Only the index was compared, which a deposed leader's uncommitted entries can reach. The witness file, now version 2, also has the term.

| Option | Outcome |
| --- | --- |
| Calculate a stopped member's revision from its log | Not built: whether an entry changes the revision depends on the data |
| Put a marker in each write, and search the logs for it | Not built: a member that caught up from a snapshot has none |
| Let the stale quorum form, and demote it afterwards | Not built: a crash between the two leaves the same state |

**Tests.** `test_member_without_the_last_confirmed_change_does_not_start` failed on 022d613 for a write, a read and a deletion. `test_long_log_of_a_deposed_leader_is_not_current` covers the term.
The reproduction script `current_etcd_disks_are_outvoted` exits 0. Without the current disks, `up` now waits for them.

**Cost,** together with the sync of [bug 122](122-witness-gaps.md). In two runs of 1,500 sequential writes on a busy host, the client's CPU per write went from 0.7 and 1.2 ms to 1.6 and 2.2 ms.
The median latency was 3.0 and 9.9 ms before, and 4.5 and 6.5 ms after, so the noise exceeds the difference. etcd's own CPU was not measured.
