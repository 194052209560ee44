# Bug 206: link reports went only to dead stations

**Found by** the independent check of client histories. With two of three stations down, one dead satellite failed every long prompt at the third, whose `/health` was 200.

**Cause.** A satellite sent its reports to its two nearest stations in turn, and never learned whether either was alive. The scheduler did not hear of the dead
satellite, and chose it as a worker for every job.

**Fix.** A station acknowledges each report. Without that, the satellite tries the next station after 1 s, and ranks the silent one last for 30 s. The timeout
grows with the measured round trip, up to the usual interval of 5 s, so that a saturated host gets few extra reports.

**Not chosen.** Sending to every station multiplies the reports by 12 on `lumara`, most of all when a saturated host produces false silences. Flooding the list of
dead stations would miss a live one behind a partition.

**Test.** `test_scheduler_learns_of_a_dead_satellite_whose_nearest_stations_are_down` requires the loss to be known within 5 s, and to stay known for 40 s. It fails on 022d613.

**Rerun.** In the reproduction script `link_reports_lost`, 5 of 5 prompts finished.

**Cost.** One small message per report.
