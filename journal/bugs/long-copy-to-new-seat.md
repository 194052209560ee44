# A long copy to new holders was not progress

**Found by** our own run of 2,400 s of the main job on 0c0531a. It was that run's only `generation_stalled` ([bug 303](303-long-runs.md)).

**How it showed.** A prompt of 1,683 tokens finished its prefill, and failed after 8.6 s of copying. Its resume copied the rows in 8.8 s and finished.

**Cause.** Only the holders of the first placement had their own maximum. Later ones counted in their ring's sum, which stays below its maximum after a change of seat or two shifts of the lane.
The timeline has no restart, so some holder kept reporting new rows that did not count. It does not show whether the seat or the lane had moved.

**Fix.** Every holder has its own maximum, which replaces the rings' sums. [Bug 203](203-repeated-prefill.md) had rejected measures that name a satellite, and [a later fix](303-lost-work.md) rejected this one.
But a satellite's rows count only once per token, so a loop of restarts still ends. Workers keep their measure by index.

**Failed attempt.** Counting only the holders of the first lane fixed the shifts, and would not have covered a change of seat.

**Cost.** A prompt that keeps changing its seat waits for as long as new satellites copy its rows, where it used to get the error.

**Tests.** `test_long_copy_to_a_new_seat_is_progress` in `tests/bands/test_blocked_seats.py` and `test_lane_shifts_during_a_long_copy` in `tests/faults/test_open_stalls.py` fail without the fix.
`test_repeated_work_ends_in_an_error` is unchanged. The main job was not rerun by the fix's author.

**The independent test of this fix** got no wrong token in 33 single prompts and a load with 36 faults. It left three leads:

- A prompt that kept losing its seat counted one copy per satellite as progress. That is fixed below.
- Two prompts had neither a token nor an error after 70 s of continuous faults. Whether they were advancing is unknown.
- A partition into halves, each with every ring and a station, ended a prompt of 300 tokens with `generation_stalled` in 3 of 3 runs, and in 2 of 3 before the fix.

## A prompt that kept losing its slot got no error

**Simulated,** on 16 bands at 10 Mbit/s, with a cached prompt of 500 tokens whose slot was closed every 4 s. It went through 14 slots, and had neither a token nor an error for 82 s. Only the number of satellites bounded that.

**Fix.** The station counts the distinct members that have copied rows since the last token, once none remained to be computed. Beyond those of four slots, copies are no progress, and the error follows within 8.5 s.
Members, and not slots, are counted, so that a lane that keeps sliding away from its copy ends too. Slots that change during a prefill cost nothing.

**Not chosen.** A shared maximum for all later slots would end the single change of slot that this file began with.

**Cost.** The prompt above would have got its token after the last loss, and now needs a retry.

**Test.** `test_prompt_that_keeps_losing_its_slot_gets_an_error` in `tests/bands/test_blocked_seats.py`.
