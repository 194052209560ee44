# Bug 310: link failures alone ended streams on fixed lanes

**Found** in the project's own run of a whole orbit, where 2 of 12,341 requests got `context_lost` ([failover](../failover.md#two-refusals-in-a-whole-orbit)).

**Symptom.** Simulated with three streams on one lane and tokens of 0.46 s: all links of one member are down for a snapshot, and all links of its partner for the
next. Each stream lacked 16 to 18 rows, and its connection ended with `context_lost`.

**Cause.** While a member was absent, new rows existed only on its partner, which was gone before the returning member could copy them.

**Fix.** After 2 s of tokens without a member, the station has a member of another stage copy that stage's rows, and again after each token. It names that holder
after the two members when it opens the next run. The holder serves a row only if the backup's token ids equal those of its own run.

| Not chosen | Why |
| --- | --- |
| Wait for the partner, and copy then | It is away for a snapshot of 10 s, and a connection ends after 8 s |
| Recompute at decode priority | Tried earlier, and failed. A busy member needs about as long to recompute the rows as they took to decode |
| A holder in the next stage | In the run that showed the bug, two adjacent satellites were cut off together |
| Pinned memory for the backup | Admission does not count it, so it could end other streams with `overloaded` |

**Tests.** In `tests/faults/test_cut_off_members.py`, `test_streams_survive_members_that_are_cut_off_in_consecutive_snapshots` and
`test_streams_survive_adjacent_stages_that_are_cut_off_together`. I also simulated 20 combinations of stage, order, decode mode and load. Before the fix, 17 ended with an
error, and the others had a gap of about 8 s. With it none had an error, and the longest gap was 4.5 s.

**Rerun** on real processes, with 5 streams on one lane of 8 stages (`small` with two planes and `board.gflops=20`). On 022d613 all five ended with `generation_stalled`.
With the fix all finished with the text of a run without faults, and the longest gap was 3.0 s. The whole orbit was not rerun.

**Cost.** Each absence of over 2 s copies the stage's rows once more, as bulk traffic, and may evict cached prefixes on the holder.

**Limits.** There is no backup on a lane of one stage, without free KV memory, or from a congested station. On a lane of two or three stages the holder is in an adjacent stage.
Only the station that requested a backup knows of it. Both members can also be cut off at once.
