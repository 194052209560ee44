# Bug 207: streams were seated beyond a lost plane

**Found by** the independent history test. Long after a plane was lost, half of a burst of requests got status 200 and then stalled.

**Causes.** I expected one and found three.

1. A seat that the station could not reach had a high but finite cost, so it was taken once the near side was full.
2. With that cost infinite, my new test still found lanes on the far side. An existing lane may sit on a link that is down, at the price of a detour, and its home moves one column per search.
   So each new lane pushed an older one a column further: from planes 3 and 4, across the dead plane 2, to planes 0 and 1.
3. Workers were chosen from the lowest-numbered holder, which could be a mirror beyond the gap. That was fixed with bug 203.

**Fix.** An unreachable seat is no seat, and no home moves onto a column that is lost in every ring. A waiting stream whose members become unreachable is seated again.

Refusing seats exposed two more mistakes. Seating stopped at the first stream that did not fit, so one cut-off station would have blocked all others; now every stream is tried.
And one unseated stream closed admission everywhere; now that holds only if its station reaches the whole fleet.

**A failed attempt.** I first forbade any move onto a link without a planned delay. That includes links which merely end soon, and a band whose rings were being shifted then refused
some of the 21 streams in `test_streams_leave_a_member_that_leaves_its_ring`.

**A wrong lead.** "One infeasible lane makes its band refuse seats": I wrote a fix and a test, and the test passed on 022d613. A lane's own home always has a finite cost, so I removed both.

**Tests.** `test_no_stream_is_seated_beyond_a_lost_plane` and `test_stream_that_fits_nowhere_blocks_no_other` fail on 022d613.
The reproduction script now has 4 finished replies, 10 refusals at admission and no stall.
