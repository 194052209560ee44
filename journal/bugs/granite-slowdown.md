# Link failures cost `granite` with the stand-in 2.6 times its p99

**Found by** a simulation for the promise that link failures cost at most 1.5 times.

**How it showed.** `orbitmesh simulate granite --sessions 10 --duration 200 --seed 3` had a p99 inter-token latency of 128 ms, against 50 ms without link failures.

**Cause.** The stand-in takes 1 ms of board time there, so a token is two hops of 19 ms, and the store's round trip of 50 ms sets the baseline.
Where a pair has no link, the detour around one failed hop takes 65 ms. A stream should then change to [the other turn](../turns.md), but a detour counted only
if that turn had at most as many streams as the lane has stages, minus 2. On a lane of two stages that is an empty turn, although its boards were 98% idle.
One stream stayed on a detour of 129 ms for a whole snapshot. Its 77 tokens were 1% of the run.

**Fix.** A turn's capacity includes the passes that are in transit: the stage count, times the whole multiples of a pass's board time in the token time.
Nothing changes where board time exceeds transit time, as on `small` and `lumara-fast` with the stand-in.

**Rerun.** The same workload and seed, with traces, has a p99 of 53 ms instead of 128 ms (simulated). No other seed was run.

**Failed attempt.** A pass that changes the turn can miss the detour, so streams retry the bad turn several times a second. In the rerun that gave 61 gaps over 75 ms, and the worst minute had a p99 of 80 ms.
Ignoring the transit time of such passes made it worse in the test's lane: one member then never got the samples that show the detour.

**Still so.** `plan granite` predicts 84 against 39 ms, because the forecast averages both turns and omits the store. A detour that both turns take cannot be avoided.

**Test.** `test_streams_share_members_to_avoid_a_detour_if_their_boards_are_idle` in `tests/satellite/test_turns.py` fails without the fix.
