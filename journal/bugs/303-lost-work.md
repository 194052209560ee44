# Bug 303: ordinary link failures discarded a prompt's finished work

**Found by** a developer, in the search for the remaining causes of [bug 303](303-long-runs.md).

**How it showed.** Repeated work is [not progress](203-repeated-prefill.md), and at full load a second prefill job needs over 8.5 s to catch up. So nearly every restart of a job ends in `generation_stalled`.
One simulation of `lumara` with the load of `chat` showed the first cause after 51 s. To save time, it replaced each decode pass by its board time.
The others came from reading the code, and from a script that gave one prompt on 72 satellites a random fault and random replacements of workers, and listed every restart of its job.

| Cause | Fix | Test in `tests/faults/test_lost_workers.py` |
| --- | --- | --- |
| A worker that [wrongly counted as lost](link-reports-of-one-instant.md) finished its layer. Its report ended the rebuild, but nobody copies from a lost worker | Only a holder of the layer ends its rebuild | `test_last_report_of_a_dropped_worker_does_not_end_its_layers_rebuild` |
| A replaced worker was lost before its successor had copied its rows. The layer did not count as lost, so its resent chunks were dropped | The layer counts as lost, and its worker skips the rows that it has | `test_lost_earlier_worker_costs_only_the_rows_that_were_not_copied` |
| The rows of any holder, even a lost one, ended a rebuild | The members must have them | `test_lost_worker_that_was_the_lanes_only_complete_holder_costs_only_its_layer` |
| A chunk that the network lost was never sent again. A relay that is cut off loses its packets | A plan that is repeated after 2 s of silence names the first unfinished chunk, and each worker resends it | `test_lost_chunk_is_sent_again` |
| A rebuild computed the whole layer for finished positions: 28 ms each, where the rows need 11.5 (calculated) | It makes only the rows, and defers the rest until a later layer is lost | `test_lost_layer_computes_only_the_rows_of_finished_positions` |
| After a failed copy of a cached prefix, its positions were below each layer's maximum, although the generation had never computed them | They have their own maximum | `test_recomputation_of_a_cached_prefix_is_progress` |
| A blocked seat moved a stream that did not decode yet, which discarded its copy. At a third of a link's rate, 1,500 rows take 9 s (calculated) | Such a stream moves by choice only if the new copy ends within 3 s of its prefill | `test_stream_keeps_a_blocked_seat_near_the_end_of_a_long_copy`, in `tests/bands/test_blocked_seats.py` |
| A lane's home shifted during a long copy, and a complete holder left its ring's sum. The members' first copies then stayed below the maximum | Each holder of the first placement also has its own maximum | `test_members_first_copy_is_progress_after_a_complete_mirror_leaves`, in the same file |

Each test fails without its fix. Only the first cause was seen under the main job's load, so the others' shares of its errors are unknown.
The last one left two streams of 1,200 rows without progress for over 7 s, in a simulation of `lumara` with 12% of the links down. That simulation was not rerun.

**Reruns.** The script had a restart in 8 of 300 seeds before the fixes, and in 10 of 60 seeds that dropped one message. After them it had none in 400 seeds with one fault, which include the first 150 of those,
nor in 100 seeds that dropped a message. With two faults within 1.5 s, 2 of 400 seeds had one.

**Failed attempts.** The second fix first made the successor compute every resent chunk, because the chunks overtook the plan. The workers of lost layers now get that plan first.
With two pipelines it also computed rows that had arrived from its peer meanwhile, so a chunk's need is checked whenever it could start.

**Not chosen.** Resending all unfinished chunks: on a congested host, silence is common and that would add load. Counting the copy to a new seat as progress, because it is repeated work.

**Cost.** One field in `PrefillPlan`. One duplicate chunk per worker and 2 s of silence. A stream with over about 480 rows on `lumara` waits up to 3 s for a blocked seat, or starts on its detour and moves while it decodes.
`test_finished_layers_are_not_computed_again_while_a_later_one_is_slow` now counts computed chunks instead of sent ones.

**Four more causes** were fixed later. `tests/faults/test_open_stalls.py` has each case, which failed before, beside one without the trigger. The first three ended in `generation_stalled`.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A layer's workers in different pipelines are lost one after the other, before the first replacement has copied the rows | The layer did not count as lost, so the job restarted | It is lost once every pipeline has lost its worker, at any time | `test_workers_of_one_layer_are_lost_consecutively` |
| A group of satellites is cut off, and keeps both a ring's link and a ground link | The scheduler did not see it as lost, so the job restarted | A satellite must reach a linked pair in every ring, if any satellite does. That costs one search per ring | `test_worker_and_its_ring_neighbor_are_partitioned` |
| A lane shifts twice during a long copy | A copy was no progress if its holder joined the placement later | [Every holder has its own maximum](long-copy-to-new-seat.md), which also covers a new seat | `test_lane_shifts_during_a_long_copy` |
| Failed links cut off both members of a lane's first group, which are also workers | Until the band's review, at most 4 s later, the search for workers started at a lost member and found none | It then starts at the nearest usable satellite | `test_partitioned_members_are_replaced_as_workers` |

Moving lanes at every reported cut-off was not tried, because such reports are often wrong for an instant.

**Still so.** A rebuild is repeated work too, so one that takes over 8.5 s while nothing else advances ends the stream.
