# With several cells, requests were refused beside free seats, and preempted in the wrong cell

**Found by** an independent tester, on real processes. No case needed a fault.

| Case | Before | Now (measured, one run each) |
| --- | --- | --- |
| A key without streams, in four full cells | 9 of 10 requests refused | 0 of 10 |
| Short priority requests, in four cells | Up to 6 streams ended for one | 1 each |
| The same, beside a drained cell | 3 of 4 streams ended, with 12 seats free | None |
| Two of four cells drained | Up to 6 of 9 requests refused, and the drain timed out | None refused, and it completes |

**Cause.** A cell counted as full only while a request waited in it, and otherwise offered a slot, even if it was drained. Fair sharing needed all cells to be full at once, and a victim came from any cell.

**Fix.** With several cells, each pass searches a slot for a short stream, and the offer says whether it found one. [The request's own scheduler chooses its victims](../preemption.md). A request first tries one other cell that has room, or that has the lowest-ranked streams. The cost is one more search per pass, which ends at the first band with a slot.

**Tests.** `tests/bands/test_cell_offers.py`.
