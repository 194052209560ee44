# One key's priority streams disabled fair sharing

**Found by** an independent tester, on real processes. With 11 priority streams of one key and 5 default streams of another, a third key without any was refused five times.

**Cause.** The key with the most streams of all tiers was chosen, and its station then ended nothing.

**Fix.** Shares are counted within a tier, in [one order](../preemption.md) for admission and preemption. The third key now gets a seat at its first attempt (measured).

**Tests.** `test_priority_streams_and_prefix_refreshes_do_not_change_the_shares_of_a_tier` in `tests/station/test_preemption.py`.
