# The dashboard omitted short faults

**Found by** the independent clients test. Of 8 pauses of 1 s, which it injected with the page's own button, 3 were listed.

**Cause.** The dashboard learned only of the faults that were in effect at one of its polls, which are 2 s apart.

**Fix.** The status also has `ended_faults`, the 16 that ended last, and the dashboard reads both lists.

**Test.** `test_a_fault_between_two_samples_is_listed_once`, which fails on 022d613.

**Rerun.** The reproduction script `clients-dashboard-omits-short-faults` exits 0.
