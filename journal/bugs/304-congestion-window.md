# Bug 304: one late second limited admission for minutes

**Found by** an earlier measurement, in which one of three runs of `chat` on `lumara` refused 217 requests with no fault. The design review of 022d613
got 160 to 219 refusals from a model of that workload with one late second. That the real run had this cause is likely, and not proven.

**Cause.** One congested update shrank a station's window from unlimited to its running streams. It then grew by 0.5 per second and never became unlimited again,
while the busiest station gains about 1.4 sessions per second in the ramp.

**Fix.** Congestion still suspends admission at once. It gives the window a size only from its third update on, and that limit ends after five uncongested updates
for each congested one. The review proposed only the first rule. I added the second because lateness is a moving average over events, so one pause can look like
several late seconds, and would then have had the old effect. Hosts that are congested for over a sixth of the time keep their limit.

**Test.** `test_short_congestion_leaves_no_lasting_limit`, with one case for each rule. The existing tests of lasting congestion pass unchanged. The bug has no reproduction script.

**Cost.** After a short congestion, a station admits its whole queue at once, as it does before any.

**At full size.** At f77f24d, all satellites were paused for 1 s, 5 s into the ramp of `chat` at start time 2,000. That run of 240 s had no refusal and no error.
