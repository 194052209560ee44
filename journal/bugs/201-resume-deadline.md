# Bug 201: a resumed connection got neither a token nor an error

**Found by** the independent check of client histories, on 022d613. After the loss of a stream's KV holders, a cluster restart or an
isolated region, a resume received only keep-alives: for 31 s at a small size, and for 348 s on `lumara`.

**Cause.** The 8 s timer started at a connection's first newly generated token. Until then, any progress of the rebuild deferred the
error. The documents and a test described that as intended, although the promise has no such exception.

**Fix.**

- A connection has a deadline from its start. It applies once the stream has a saved token, and also covers the reads that find and replay the stream.
- A deadline alone would end every rebuild that takes over 8 s. So the generation outlives the refusal until its next token is saved, for at most 300 s without a client.
- The retry usually goes to another station. Stations therefore claim the streams that they generate, and the others follow through the store
  (`station/streams/claims.py`). A follower keeps the generation alive as a local connection does.
- The bundled clients had the same gap: their 9.8 s limit began at a new token, so a station that was paused during a rebuild could hold them for 13 s (calculated).

**Not chosen.** The rebuilding station could stop after one token and let the client's station continue from the cached rows. That needs a second seat
and a second copy when both are scarcest, and with `prefix_cache_s=0` or full KV memory it would rebuild once per token. A claim in the store would survive a
partition between stations, but costs writes for every stream, and a lost claim only duplicates work.

**Tests.** `tests/station/test_streams_deadline.py` covers the deadline, the retry at one and at three stations, the bounds and the takeover.
`test_resumes_of_a_long_rebuild_are_refused_in_time_and_finish` runs both layouts without a prefix cache. These fail on 022d613. Two tests that
asserted the exception were removed, and three others now expect the deadline.

**Reruns,** on real processes. The longest wait on one connection was 8.1 s in the reproduction script `resume_after_lost_holders`, whose stream finished after three
refusals, 8.2 s in `mass_resume`, and 8.3 s in `isolated_region`.

**Two holes in the first fix,** both found by the independent test of it on real processes:

- The rebuild outlived a refusal by only 15 s. Twelve concurrent rebuilds finished no position in that time, so clients that retried after 17 s never finished. The limit is now 300 s, and the test has a delay of 25 s.
  In the rerun, all twelve finished within 236 s.
- Responses and chats with tools are replayed from token 0, and the API discards what the client has. Those tokens restarted the 8 s, so a store pause of 3 s gave a wait of 11.5 s.
  A replay now extends the deadline only by the time that the client takes to read (`test_replayed_tokens_do_not_extend_the_deadline`). The rerun's longest wait was 8.2 s.

**Cost.** A client sees an error for every 8 s of a rebuild: all 12 resumes of `mass_resume` were refused at first. A resume after a station's crash waits up to
2 s for the claim to expire. An abandoned rebuild holds its seat, and counts toward `max_streams`, until it ends. Each station sends one more broadcast twice a second.
