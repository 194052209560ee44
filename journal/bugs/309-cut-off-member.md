# A cut-off member raised the p99 on small memory to 1.54 times the baseline

**Found** in the project's own simulation ([expert-placement](../expert-placement.md#token-time-and-frames-on-small-memory)).

**Symptom.** When all links of a polar member failed, each stream on its lane had one gap of up to 2.1 s.

**Cause.** One pass waited for the same satellite in three timeouts in a row: until it was overdue, for the reply to a probe, and then for an expert, because
the dispatcher did not know that the partner had just been found unresponsive.

**Fix.** An unresponsive partner also counts as a failed expert host. A member probes its partner as soon as their link fails.

**Rerun,** simulated, with and without `--set links.failure_probability=0`:

    orbitmesh simulate strip --workload chat --sessions 27 --duration 200 --seed 2 --set emulation.seed=2 \
        --set board.weight_memory_mb=150 --set service.on_time_budget_s=1.3

| Code | p99 / p99.9, ms | p99 without failures, ms | Ratio |
| --- | --- | --- | --- |
| 022d613 | 1,454 / 1,794 | 1,071 | 1.36 |
| Just before the fix | 1,523 / 2,052 | 1,078 | 1.41 |
| With the fix | 1,301 / 1,496 | 1,083 | 1.20 |

The 1.54 no longer reproduced, because the baseline had risen from 973 ms, but the gaps were still there. Against 973 ms the new ratio is 1.34.
In this run the probe after a link failure detected nothing, so the gain is the dispatcher's. Other seeds, and `lumara-small-memory` on real processes, were not run.

**Cost.** A probe and its reply for each failure of a busy pair's link. If the round trip on the detour exceeds 0.2 s, the members compute solo until the reply arrives.

**Test.** `test_cut_off_member_delays_no_token_by_over_half` in `tests/faults/test_cut_off_members.py`: with tokens of 0.85 s, the longest gap was 1.83 s, and is 1.21 s.
With each of that lane's eight members cut off in turn, the longest is 1.29 s, so a single token can still be slightly over 1.5 times the median.
