# An abandoned prompt at a station without a link was computed and billed

**Found by** an independent tester of 7519c25f, on real processes. A client left a prompt of 600 tokens right after the status line, and was billed for all of it.

**Cause.** The generating station took any follower for a reconnection, and so waited 40 s for the client instead of 2 s.

**Fix.** The follower knows whether its client has reconnected, and says so in `StreamRelease.expects_reconnect`. A follower whose claim expires counts as a reconnection, because its clients will resume elsewhere.

**Not chosen.** A flag in the request for the generation would miss a client that reconnects later at the same station.

**Test.** `test_abandoned_prompt_continues_only_for_a_client_that_has_reconnected`. The tester's script holds: nothing is billed.
