# Cached rows expired while they were being copied (fixed)

**Found by** an independent tester, as a lead from reading the code: a holder keeps rows for 15 s after a handover, and a copy of 7,000 rows takes 15 to 44 s on `lumara` (calculated).

**How it showed.** In the simulator, the holders of 896 rows removed them in the middle of a copy over links of 10 Mbit/s, once their time was set to expire.

**Cause.** Reading rows did not change their expiry.

**Fix.** Each reply keeps them for 15 s more, or for `service.prefix_cache_s` if that is shorter. They can still be evicted for memory. A longer constant would fail on slower links, and keep every handover's rows longer.

**Test.** `test_rows_outlast_their_expiry_while_they_are_being_copied` in `tests/bands/test_shared_prefix.py`.
