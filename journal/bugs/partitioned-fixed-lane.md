# Every resume returned to a partitioned fixed lane

**Found by** a simulated sweep of permanent faults with retrying clients, written to check the fix of bug 201. Streams on fixed lanes were refused again and again.

**Cause.** A lane counted as failed only if a whole stage rejected the run or was silent. With a partition between two stages, a station that reaches both sides hears every member,
and only the passes are lost. The stream's rows were on that lane, so each resume chose it again, although another lane was whole.

**Fix.** A generation that stalls marks its lane as failed, and adds it to the stream's `StreamLocation`. The next generation avoids the listed lanes, the latest first, as long as
another is usable. A token clears the list.

**Not chosen.** The station's own mark is not enough: it lasts 15 s, and a client's next retry goes to another station. Broadcasting it for all streams would let one station with a bad
ground link close healthy lanes everywhere.

**A wrong guess.** I first took all the sweep's unfinished streams for this bug. In the seed that I examined, both lanes of `small` spanned all six planes, so no lane was whole. The controller
replaces lost satellites, and does not plan around cut links. Such streams are refused until the partition ends.

**Test.** `test_resume_leaves_a_partitioned_fixed_lane` fails without the fix. It was not run on real processes.

**Cost.** After a stall that was not the lane's fault, the stream's rows are copied to another lane without need.

## `/health` stayed 200 while a partition cut every lane

**Cause.** The health check and the lane probe asked each host directly. A station that reaches both sides of a partition hears all of them. Bands had the same defect.

**Fix.** The station sends a `ReadinessQuery` to a member of the first stage, which asks the hosts, and they reply to the station. A lane is complete only if the replies
through one relay cover every block. Both members are tried, and in a band the first ring's member of each pair of columns. The probe uses the same messages, so a
decoding stream can now leave a partitioned lane without an error.

**Not chosen.** A bundle already goes through one satellite, but proves nothing: a station's packet that has no route returns to the station, and leaves on another link.

**Tests.** Four cases in `tests/faults/test_progress.py` failed before the fix: `test_station_is_healthy_only_if_it_serves_when_every_fixed_lane_is_partitioned`,
`test_health_follows_a_partition_between_the_stages` in both layouts, and `test_stream_leaves_a_partitioned_fixed_lane_without_an_error`.
`test_resume_leaves_a_partitioned_fixed_lane` now disables the probe, so that it still tests the list of stalled lanes.

**Rerun** on real processes: `small` with `ground.antenna_count=12`, and 20 cut links that divide all 8 lanes. After 7 s, 022d613 answered 200 at all three stations, and the fix 503.
All three answered 200 again after the links returned.

**Cost.** A probe, and a health round after a failed one, ask each host twice. An idle station's usual round has as many messages as before.

## The first prompt after a partition still stalled

**Symptom.** With two of the 8 lanes whole, each station's first request after the cut got `generation_stalled`, on real processes.

**Cause.** A prefill timed out after 5 s and the probe took 1.8 s. That left time for one more lane, which could be cut too. A run on a whole lane also waited 3 s for rows of the divided one, although no position had finished there.

**Fix.** A prefill's lane is probed after 2 s without progress, which leaves time for a second round of probes. A failover copies nothing if no position has finished.

**A failed attempt.** Probing the alternatives at the timeout of 5 s passed a test with 4 layers. On real processes two of three requests still failed.

**Test.** Both cases of `test_first_prompt_after_a_partition_finds_a_connected_lane` fail without the fix. **Rerun:** the three requests got their token after 6.8 to 8.9 s.

**Cost and limit.** One probe for each pause of 2 s in a prefill. If the 8 cheapest other lanes are divided too, the first request can still get the retryable error.
