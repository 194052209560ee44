# Recoveries lost their turn and their work

**Found by** [the audit of `lumara` on four hosts](../promise-check.md#fleet-on-lumara), in which ten streams waited 33 to over 83 s after a host was killed and returned empty. A review then named the causes below. Each was confirmed by a simulated test that fails on 7519c25f.

| Cause | Fix | Test in `tests/faults/test_recovery.py` |
| --- | --- | --- |
| The recovery limit applied twice: for slots, and for workers with the shortest first. A postponed rebuild made no progress, failed after 8.5 s, and returned as a new arrival | A rebuild takes a free slot at once, and waits in one queue, oldest first. `Placement.is_postponed` suspends its progress timeout. Its connections keep their own 8 s | `test_queued_rebuilds_keep_their_generations_and_finish_oldest_first` |
| Sixteen long rebuilds kept every other resume from a slot, even one with all its rows | Copies and rebuilds each have their own count | `test_resume_with_its_rows_does_not_wait_for_rebuilds` |
| A resume switched to a replica that had restarted empty, and forgot its partial rebuild | The previous source stays as a fallback | `test_resume_keeps_a_partial_rebuild_when_its_replica_has_restarted` |
| A stream that had lost its own rows looked for no other prefix | It does | `test_resume_that_has_lost_its_rows_takes_another_streams_prefix` |
| The shortest contexts got replicas first, so under load the dearest never did | Oldest first. A copy and a rebuild both grow with the length, so no order gains more per copied row | `test_long_context_gets_its_replica_before_later_short_ones` |
| A late station postponed a replica, which the scheduler counted as copying for good | The station declines it, and is asked again after 5 s | `test_late_station_leaves_the_replica_quota_to_the_others` |

**At the entrance,** one of 16 prompts with chunks of 110 ms was always overdue, so the order became round-robin and a resume got 7% of the chunks. Overdue prompts now get half of the chunks, unless their gap reaches 3 s, and the resume gets over 40%
(`test_overdue_prompts_leave_a_resume_its_precedence`). Strict alternation gave 49%, but lengthened the gaps at a lightly loaded entrance, which an existing test forbids.

**Not chosen.** A record for each stream at the scheduler, which outlives generations. A generation that no longer fails while it is queued holds the same state, and needs no new table.

**Failed attempt.** A simulation of `lumara` with a killed host took over 6 s per emulated second with a quarter of the sessions, so it was stopped. Which cause dominated in the audit is not known.

**The audit still has long waits.** [Repeated on a saturated machine](busy-hosts-count-as-starved.md), it had 52 streams with a gap of over 30 s after the host's kill, against 47 at 7519c25f. These fixes are therefore shown only by their tests.
