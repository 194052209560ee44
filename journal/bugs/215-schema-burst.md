# Bug 215: a burst of schemas delayed every status line

**Found by** the independent streams test. After 250 abandoned requests with distinct schemas, a plain request waited 25 to 33 s for its status line.

**Cause.** Each schema started an interpreter for 0.1 s on the thread that parses all bodies. That thread's queue had no timeout.

**Fix.** Schemas have their own fair queue and thread, which a plain request or a known schema never enters. A request waits for both queues for at most 5 s in total, and
then gets a 429, so an abandoned one also leaves by then.

**Test.** `test_compilations_delay_no_plain_request_and_their_queue_has_a_timeout` in `tests/api/test_fair_sharing.py`.

**Rerun.** The reproduction script `schema_burst_delays_status_line` exits 0, with status 200 after 3.2 s.

**Cost.** The part of a burst that a station cannot start to parse or compile in 5 s is refused, where it used to wait.
