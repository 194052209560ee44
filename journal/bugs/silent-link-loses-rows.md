# A link that dropped frames made a pair's KV rows count as lost

**Found by** the independent core test, on real processes. After `drop` on the link between a band's two members, a stream with a long prompt stalled, although both satellites were alive and reachable. `cut` on the same link cost almost nothing.

**Cause.** Each end reported the other as silent, and the scheduler took every silent satellite for lost. If no mirror had all rows yet, the station then computed them again by prefill.
Routing already knew that two satellites that report each other are alive.

**Fix.** The scheduler's lost satellites come from that same rule, so such a link is only a failed link. The group slides, or uses a detour.

**Test.** `test_pair_whose_link_drops_frames_keeps_its_rows` fails without the fix in both rings.

**Rerun.** The tester's script, with a prompt of 3,500 tokens, once each: a prefill and a gap of 7.5 s without the fix, and no prefill and 0.8 s with it.
With 3,950 tokens the tester had errors in both runs, and the fix gave a gap of 0.9 s and no error.

**Cost.** If one of the two then dies, it counts as lost only once another neighbor reports it, or its own report expires after 12.5 s.
