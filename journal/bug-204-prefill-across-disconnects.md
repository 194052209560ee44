# Bug 204: on bands, a disconnect discarded the prefill

**Found by** the independent client test. Through a last hop that was reset every 10 s, the gateway never delivered the reply to a prompt of 2,000 tokens.

**Cause.** A disconnect closed the prefill job at once. The workers kept their rows for 15 s, but only a decoding stream announced where its rows were, so the
next generation began at position 0.

**Fix.** A generation that stops in its prefill broadcasts its workers by layer (`PrefillLocation`), and they keep the rows as long as any cached prefix.
That saves only positions that have finished every layer, and a last hop may fail more often than the pipeline takes to fill. So on both layouts a prefill also continues for
2 s after a disconnect, and a reconnect at any station joins it.

Those 2 s are below the 3 s for which a new request waits for admission, so a client that abandons one prompt for another is not refused at its `max_streams`.
A token that is generated in that time without a client is not saved, and so not billed.

**Tests.** `test_prompt_keeps_its_prefill_across_disconnects` changes the station every 6 s, with outages of 0 and 25 s, on both layouts.
`test_prefill_continues_across_reconnects` covers the 2 s alone. Both fail on 022d613. `test_disconnect_in_a_prefill_saves_no_token` guards the billing.

**Rerun.** The reproduction script `gateway_never_finishes_prefill_on_bands` got status 200 after 16 s and 2 connections.

**A hole in the first fix.** The independent test of it found that a last hop that is up for 6 s and down for 3 s still delivered nothing on slow boards: no position finished in 8 s.
A client that has reconnected once now gets 30 s. A new prompt that is abandoned still stops after 2 s. The rerun got status 200 after 39 s and 5 connections.

**Cost.** An abandoned prompt uses its workers for 2 or 30 s longer, and leaves evictable rows on them.

**Still so.** A prompt whose log probabilities are requested starts again after an outage of over 2 s. They exist only at the station, and KV rows do not yield them.
A station that crashes announces nothing, so on bands its prefills are repeated.

**Still open.** Two expected failures use simulated boards of 0.7 GFLOPS, on which a prompt of 48 tokens takes 46 s.

- An outage of over 30 s stops the prefill, and discards the positions that have not finished every layer. After an outage of 35 s the token took another 31 s, and after one of 25 s only 17 s.
  Test: `test_prefill_on_slow_bands_keeps_its_progress_across_a_long_outage`.
- Found while writing that test: a first token that is generated in an outage is discarded, and the resume took 5.3 s to compute it again. With outages of 25 s, eight connections of 3 s got no token,
  and connections of 6 s got one. Test: `test_connections_shorter_than_the_last_prefill_pass_get_a_token`.
