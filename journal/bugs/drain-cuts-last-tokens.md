# SIGTERM's drain closed connections before their last tokens

**Found by** an independent tester of 7519c25f, on real processes: in 1 of 9 attempts with the default store, and more often with a round trip of 500 ms. The client got neither an error nor `[DONE]`.

**Cause.** A drain counted generations. One ends with its last token, which the station must still save and send.

**Fix.** A drained station reports the most of three counts: its generations, its streams, and the HTTP requests that began before the drain. A request counts until the kernel has its last byte, which also covers uploads and downloads.
Requests count for at most 35 s, so that a slow reader cannot hold a drain.

**Not chosen.** Counting all open requests would let a load balancer's refused ones prolong the drain.

**Tests.** `test_drain_counts_a_stream_whose_generation_has_ended` and `test_drain_waits_until_the_last_token_is_saved_and_sent`. The tester's script holds: 5 of 5 replies are complete.
