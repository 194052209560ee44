# The dashboard misreported a rollout

**Found by** a trial of 6d5362c as an operator.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The bar was full before anything was copied | The controller reported 0 missing bytes while a lane emptied, and for each satellite that had not yet reported the new plan | Such a satellite lacks all that the migration adds |
| The bar restarted after a reload | Its scale was the most that the page had seen missing | The status has `total_bytes` |
| A cancellation read as finished | The page showed only `state` and the switched lanes, which omit a lane on its way back | The status has `pending_lane_count`, and the banner counts those lanes |
| A switching satellite counted as serving | The status had only the state of its process | A satellite has a `phase`, from the stored records, so it needs no leader |

**Tests.** `test_status_follows_the_copies_of_a_rollout_and_of_its_reversal` on both layouts, and three tests of the page.
A rollout and its cancellation were also watched in Chromium, on real processes of `small` with each layout.
