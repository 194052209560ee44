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

**Still open.** If the partition cuts every fixed lane, `/health` stays at 200 while requests end with `generation_stalled`. `LaneHealth` gets a reply from each host, and checks no route between stages.
`test_station_is_healthy_only_if_it_serves_when_every_fixed_lane_is_partitioned` shows it in the simulator, as an expected failure.
