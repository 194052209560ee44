# A running cluster that omitted a host could lose confirmed writes

**Found by** reading the limits of [the fence](rejoined-member-overwrites-store.md). Three real launchers showed the missing generation.

**How it showed.** Host b was paused while a and c held elections and wrote. Then c froze, and a restarted with an empty directory and `--accept-stale-store`. a and b confirmed a stream.
At the next start of all three, every member waited with "every member's disk is old or empty". c's witness had the higher index, and the others had the later term (4 runs).
The overwrite itself is known from the code. It needs b to miss c's term, and a paused b still learned it when it continued.

**Cause.** An omission needs two protections, and a running cluster had neither. The member that kept running had no fence against the omitted process, which a later term lets lead.
And no generation started, so the two histories were compared as one, and a later term on the omitted disk would win. The known issue named only the first, and "stop a host before you omit it" did not prevent the second.
The removal of the member covered neither in full, and [left two voters](second-omission-blocks-start.md).

**Fix.** Only a start of the whole cluster omits a host. Otherwise the member waits, and names the procedure. The removal is gone, so there are always three voters.
The same mistake could occur within a start, if the host fell silent between two members' comparisons, or after it had answered the launchers. So:

- A member omits a peer only if the third member is stopped or has omitted it too. The reports show that under the members' locks, whatever the launchers have polled.
- A member excludes each peer that any host has omitted.
- The omission of a member starts a generation, even if its host had answered.

| Option | Outcome |
| --- | --- |
| Confirm no write before the removal | Not built: the removed member's disk still wins the next comparison |
| Restart the running member with a fence | Not built: that lacks the generation too, and a new generation makes every running host exit |
| Allow it if the restarted member's disk is current | Not possible: its witnesses may be as old as its disk, and the running host may have missed the same writes |

**Tests.** `test_omission_confirms_no_write_while_a_member_accepts_the_omitted_one` replaces the two expected failures, which needed the refused start to succeed. It has both of their assertions, after the full restart.
It fails without the fix, as do `test_member_omits_a_peer_only_if_no_running_member_accepts_it`, `test_member_excludes_a_peer_that_answers_after_its_omission`, `test_only_a_start_of_the_whole_cluster_omits_a_host`
and `test_generation_starts_if_a_member_is_omitted_after_its_host_has_answered`. The two tests of the removal went with it.

**Rerun.** Host a waited and named the procedure. After it, the stream replayed with three voters, both after a start of all three and after the frozen host's return.

**Cost.** 022d613 regained the quorum by the restart of one host. Now all must stop first, while the store has no quorum anyway. The changelog has the step.
A host that is lost between two members' comparisons needs that restart too.

**Limit.** [A full store](full-store-omitted-host.md) starts no generation.
