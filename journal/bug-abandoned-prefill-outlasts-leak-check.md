# An abandoned prefill outlasts the seeds' leak check (open)

**Found by** band seeds 12 to 999 at 9592d69. Seeds 677 and 883 failed, and the other 986 passed. 60 s after the last client had left, 883 still computed a prompt, and 677 held one worker's run.

**Cause.** Since [the fix of bug 204](bug-204-prefill-across-disconnects.md), the generation of a client that has reconnected continues until its next token, for up to 300 s.
On these seeds' slow boards that takes over 60 s, or over 30 s and then a lease. Both clusters were idle 90 s after the clients had left, so nothing leaks for good. But that is a long time for a stream that should be suspended.

**Not fixed yet.** The check's limit stays. A shorter timeout alone would bring back bug 204's case of a prefill of 46 s, so a stopped prefill would have to keep the layers that it has finished.

**Test.** `test_abandoned_prefill_ends_within_the_leak_check_of_the_seeds`, an expected failure.
