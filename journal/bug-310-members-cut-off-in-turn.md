# Link failures alone end streams on fixed lanes (open)

**Found** in the project's own run of a whole orbit, where 2 of 12,341 requests got `context_lost` ([failover](failover.md#two-refusals-in-a-whole-orbit)).

**Symptom.** Simulated with three streams on one lane and tokens of 0.46 s: all links of one member are down for a snapshot, and all links of its partner for the
next. Each stream lacks 16 to 18 rows, and its connection ends with `context_lost`. The error is explicit and retryable.

**Cause.** While a member is absent, new rows exist only on its partner. The partner is gone before the returning member can copy them, and for longer than a
connection may wait. The station's forecast leaves no time to recompute them.

**Not fixed.** Recomputing at decode priority was tried earlier and failed, and no new attempt was made. A fix needs a third holder of the rows while a member is absent,
with its own memory reservation and lease, which fixed lanes do not have.

**Test.** `test_streams_survive_members_that_are_cut_off_in_consecutive_snapshots` in `tests/faults/test_cut_off_members.py`, a strict expected failure. At full size:
`orbitmesh bench lumara --workload chat --set service.layout=lanes --duration 5830`, which was not rerun.
