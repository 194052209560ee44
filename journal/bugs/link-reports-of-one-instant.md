# A repeated link report replaced a newer one

**Found by** a developer, who compared the scheduler's lost satellites with the true ones on an idle simulated `lumara`, in the search for [bug 303](303-lost-work.md).

**How it showed.** In 300 s, satellites were cut off for 128 satellite-seconds, and wrongly counted as lost for another 428. Most errors began with a snapshot, and lasted 5 to 14 s.
Each such worker costs its prompt a rebuild, and the scheduler also arranged lanes for the previous snapshot's failures.

**Cause.** A satellite repeats its report after 5 s, or after 1 s without an acknowledgement. Both divide a snapshot, so a repeat was often due in the instant of the next change.
The two reports had the same time, and the scheduler kept the one that arrived last.

**Fix.** A satellite's reports have strictly increasing times. It has no cost.

**Test.** `test_repeated_report_does_not_replace_a_change_of_the_same_instant` in `tests/bands/test_blocked_seats.py` fails without the fix.

**Rerun.** The same 300 s had 2 satellite-seconds of false losses.
