# Open: while hosts are short of CPU, no stream yields to a higher-ranked request

**Found by** an independent tester, on real processes. One key ran 7 to 9 flex or default streams on a starved host, and all 9 requests of a key without any were refused.

**Cause.** A station exchanges a stream for a request only while its congestion window is full, and not while it is closed. It is closed for the whole shortage.

**No fix was tried.** An exchange adds no decoding, but it does add the new stream's prefill and copies to a host that is already late.

**Test.** `test_request_replaces_a_flex_stream_while_the_hosts_are_short_of_cpu` in `tests/station/test_preemption.py` is expected to fail.
