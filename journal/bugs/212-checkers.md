# Bug 212: the checkers passed hangs and collapses

**Found by** the independent review of the tests, with synthetic histories, and by our own runs: `bench` had passed a resume that waited 803 s,
and a cluster that served 3% of its load.

**Cause.** The checkers followed our documents, which excused any wait before a connection's first new token. They could not tell new tokens from saved ones, so they
also ignored the first second of a resume. Replays had no stall check. The slowdown compared only the gaps that were served. An outage meant no token to anyone.

**Fix.**

| History | Now |
| --- | --- |
| A resume without a token or an error; a hang after a token in its first second; a replay that hangs | One rule in `bench/stalls.py`: once a stream has a saved token, a wait begins at each token and each connection's start. The first-second exception is gone, also from the clients, whose 9.8 s timeout now covers a resume. The audit has the same rule |
| Silent or broken connections with no fault | They are no refusals, so the wait runs on across them |
| The client gives up with no fault in effect | The run fails |
| A first prefill with nothing for 60 s | The run fails after three times the outage limit, which is 42 s for 4 tokens on `lumara`. It is no violation, since a client cannot see progress |
| 19 of 20 requests refused under link failures | The baseline may have at most 1.5 times as many tokens |
| A trickle after the faults | The run fails if the last 30 s have under two thirds of the best output and over a third of their requests go unserved |
| A fault seed whose cluster refuses everything | The healed cluster must serve a new request |

The audit's limit for an error after the loss of all satellites went from 12 s to the promised 10.

**Options that I dropped.** Calling every unexplained broken connection a violation would fail a run in which an operator restarts a station and all streams resume within a second,
which is what the promise allows. A floor on output alone would fail a workload whose load falls, and a limit on refusals alone would fail a deliberate overload.

**A find on the way.** The gateway took the Responses API's two opening events for tokens, so it left a healthy first prefill after 9.8 s. With the timeout on resumes it would have
done so again and again. It now skips those events (`tests/clients/test_response_prefill.py`).

**Tests.** The new cases in `tests/bench/test_checkers.py`, `test_verdict.py` and `tests/promise_check/test_gaps.py`. Three older tests asserted the excuse, and are replaced by stricter ones.
