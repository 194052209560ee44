# A burst on a cached system prompt could wait 25 s for its lanes' copies (fixed)

**Found by** the author of 3e3f78c, in [two of three runs](../kv-pages.md#on-real-processes) of `shared-prompt` on real processes. The requirement is 12 s. No token was wrong.

    orbitmesh simulate lumara --workload shared-prompt --seed 71 --set emulation.start_time_s=9

The last first token came after 21.7 s (simulated), for two reasons:

- All lanes beyond the source's mirrors depended on one hop per ring. One of the two links had failed, and the hops took 9 to 10 s instead of 3.2.
- Meanwhile the waiting lanes moved by a column every 4 s, away from a pole. Their new members started late, and copied the whole prefix from a pipeline's owners.

**Fix.** A lane keeps its holders while a first token waits for a long copy, and a tree's copies go around congested links. That run now takes 8.2 s. A saturated host still exceeds 12 s: one real run with 7.5 cores of steal took 14.5 s. See [the options and the other seeds](../kv-pages.md#congested-links-and-moving-lanes).

**Tests.** `test_lane_keeps_its_holders_while_a_first_token_waits_for_a_long_copy`, `test_multipath_packets_go_around_a_relay_s_congested_link` and `test_only_a_shared_prefix_of_medium_length_is_copied_in_a_tree`.
