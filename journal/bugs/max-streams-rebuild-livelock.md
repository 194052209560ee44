# Resumes of a key at `max_streams` stopped each other's rebuilds

**Found by** the independent client test, on real processes. After a restart, four streams of a key with `max_streams = 1` were resumed by clients that obeyed `Retry-After`.
None got a token in 180 s. On 022d613 all four finished in 83 s.

**Cause.** [The fix for a locked-out key](abandoned-prefill-blocks-key.md) stopped a generation after 2 s without a client if its key had a waiting request. A refused resume is told to wait those same 2 s.
So it always returned too late, its unfinished positions were lost, and the next resume repeated that.

**Fix.** A stream that has a token keeps its rebuild for at least 12 s against any waiting request. That covers `Retry-After`, the bundled clients' backoff, and one silent station.
For slower clients the timeout [doubles after each stop](abandoned-prefill-outlasts-leak-check.md). The doubling alone would still have discarded the first rebuild of each stream.

**Test.** `test_rebuild_at_max_streams_outlasts_the_delay_of_a_retry` fails without the fix, with one station and with three.

**Rerun.** In the reproduction script, on a loaded host, the four streams finished after 41, 44, 64 and 88 s.

**Cost.** A key that abandons a rebuild at its `max_streams` gets `rate_limit_exceeded` for up to 12 s, or 24 s if its last connection was at a station that only followed.
