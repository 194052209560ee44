# Streams stalled beside wiped satellites, long after the fault (fixed)

**Found by** an independent tester, [in the simulator](../pipeline-check.md#open-findings), on bands of 2 or 3 planes.

**How it showed.** On `small` with 2 planes and links of 30 Mbit/s, 3 or 6 of the 16 satellites were wiped. From 15 s later, a prompt of 40 tokens arrived every 4 s.
In three of four draws, 3 or 4 of the 12 ended with `generation_stalled` (simulated). With one wiped satellite, none did.

**Cause.** A satellite that fetches its weights answers its neighbors, so it is not lost. The scheduler learned of it only when it rejected a stream, and forgot that after 12.5 s.
For as long as the fetch took, a stream was therefore placed on it again at that interval.

**Fix.** A satellite's link report says that it lacks weights, and is repeated until it has them. The scheduler gives it no work, and still routes through it.

**Not chosen.** A longer memory of rejections costs one stream each time, and keeps a ready satellite idle. The controller knows which satellites are ready, but a scheduler must work without it.

**Cost.** One report every 5 s from each such satellite, which includes those of a band that switches its model.

**Tests.** `test_satellites_get_no_work_until_they_have_fetched_their_weights` and `test_wiped_satellite_reports_when_it_has_its_weights_again` in `tests/faults/test_unusable_satellites.py`. It was not run on real processes.
