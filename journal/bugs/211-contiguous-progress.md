# Bug 211: a prefill with a lost expert was refused late

**Found by** the review of the tests. 816ca36 had replaced a case of `test_stalled_prefill_is_refused` with an easier one, and the test allowed 12 s. On 022d613 the review measured
12.08 s for the original case, 57 s for it with 2,000 tokens, and 10.58 s for the replacement (simulated).

**Causes,** both on fixed lanes.

- With a lost expert of the last layer, the positions that did not choose it overtook the blocked one. The last stage reported each as the number of finished positions.
- Stages report every 2 s, and each stage's first report after a finished position counted as progress, wherever its pass was. The stages before a lost block thus added up to 2 s.

**Fix.** The last stage reports a position only when no earlier pass waits there. The station ignores the reports of a member that has rejected the run, and so dropped its passes.
A stage's report counts if it is of the next unfinished position, or if it is a later step of the same slow pass.

**Test.** The original case is back, each placement also runs with 2,000 tokens, and the limit is 10 s. The four `spacemoe` cases fail on 022d613.
With the kill at four different times, `spacemoe` and `mesh` are now refused 6.9 to 8.4 s after it (simulated).

**A failed attempt.** On bands, when every holder of layer 0 dies while later layers have a backlog, that backlog still finishes new positions. The refusal then comes 8.5 s after the last of them,
and was 11.1 s after the kill in the worst of four runs. That is within the promise for a first prefill. Ignoring progress while a worker is reported lost did not bring it under 10 s, so I dropped that change.

**Cost.** A slow pass that follows unreported positions counts one report later.
