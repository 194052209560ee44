# Bug 203: a prefill repeated without end

**Found by** the independent core and history tests. After a partition or the loss of a plane, a prompt on bands alternated between prefill and copy, with no token, error or warning.

**Causes.**

- Every row of a new job counted as progress, and so did the copies of every new holder and worker. On fixed lanes, any new run's positions did.
- The search for workers started at the stream's lowest holder. That is a mirror, which can be beyond a partition, so the members could never copy the rows.
- After a plane's loss, lanes were placed where they had no live pair. That is bug 207.

**Fix.** The measures of progress are maxima over all runs, jobs and seats, and none is keyed by a satellite or a run. A job and a copy keep a second set of their own, so that they are
not restarted while they catch up. The search for workers starts at a member.

**Not chosen.** A limit of three restarts. Once repeats are not progress, the 8.5 s timeout bounds them, and a count would be one more constant.

**Tests.** `test_repeated_work_ends_in_an_error` drops every copied row, and `test_workers_are_on_the_members_side_of_a_partition` requires tokens within 4 s. Both fail on 022d613.

**Reruns.** In the reproduction script `prefill_livelock_on_partition`, none of the 3 connections hung. `lost_plane_prefill_loop` still failed with this fix alone: one of its prompts waited for 15.5 s
and was prefilled twice. With the fix of bug 207 too, its longest wait was 2.1 s.

I also simulated 60 seeds on bands with slow boards, random disconnects and retries at random stations. Most had a permanent fault: a lost plane, a partition, four busy satellites killed, or two stations isolated.
Every stream finished and equaled the reference, and no connection of a stream with a token waited for over 9 s.

**Cost.** A first prefill that loses its rows, and needs over 8.5 s to get back to its highest point, now ends in a retryable error. The retry continues from the rows that were recomputed.
