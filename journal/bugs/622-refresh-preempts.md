# A public prefix's refresh ended customers' streams

**Found by** an independent tester, on real processes. In a full cell with one API key, a stream ended every 30 s for exceeding its fair share.

**Cause.** The refresh's scope counted as a key without streams.

**Fix.** A refresh uses only free capacity, like a flex request, and reports no shortage. The tester's case now ends no stream in 110 s (measured). The cost: while no seat becomes free, a refresh fails and is repeated, and the prefix can show as `pending`.

**Tests.** `test_priority_streams_and_prefix_refreshes_do_not_change_the_shares_of_a_tier` in `tests/station/test_preemption.py`.
