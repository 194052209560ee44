# A station without links made the others refuse requests

**Found by** the independent core test, on 022d613. With the ground links of one station cut for 10 s, a healthy station refused 5 of 11 small requests.

**Cause.** The cut-off station still reached the scheduler over the ground. It reported each holder that did not reply, and the scheduler avoided those for every station.
Its streams were seated again, on holders that could not reply either.

**Fix.** A station without a usable link reports no suspects.

**Test.** `test_station_without_links_suspects_no_satellite`, for a cut and for a silent drop. Both fail without the fix. The reproduction script now serves 11 of 11.

**Cost.** None that I found.
