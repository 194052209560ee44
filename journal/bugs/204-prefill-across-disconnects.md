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
A client that has reconnected once then got 30 s. A new prompt that is abandoned still stops after 2 s. The rerun got status 200 after 39 s and 5 connections.

**Two more holes,** found while testing that, on simulated boards of 0.7 GFLOPS, where a prompt of 48 tokens takes 46 s:

- An outage of over 30 s stopped the prefill, and discarded the positions that had not finished every layer. After an outage of 35 s the token took another 31 s.
- A first token that was generated in an outage was discarded, and the resume took 5.3 s to compute it again. Eight connections of 3 s got no token.
  With `echo` and `logprobs` the whole prefill was repeated each time, because the prompt's log probabilities are saved only with that token.

**Their fix.** A client that has reconnected is now treated like one that was refused after 8 s: the generation continues until its next token is saved, for at most 300 s.
The constant of 30 s is gone. Each reconnect so gains a token, however short the connection is.

**Not chosen.** The station could keep that token unsaved until the client returns, and bill nothing. It would have to keep the stream in memory for the whole outage, outside admission, and would lose it in a longer one.

**Tests.** `test_prefill_on_slow_bands_keeps_its_progress_across_a_long_outage` and `test_connections_shorter_than_the_last_prefill_pass_get_a_token` were expected failures. The second now also runs with the prompt's log probabilities.
`test_connections_shorter_than_every_resume_finish_a_stream` and `test_prefill_of_a_reconnected_client_stops_at_its_token_or_its_timeout` fail without the fix too. These two holes were shown and rerun in the simulator only.

**Cost.** An abandoned new prompt uses its workers for 2 s longer, and leaves evictable rows on them. One that was abandoned after a reconnect holds its seat, and counts toward `max_streams`, until its token or until [its key needs the slot](abandoned-prefill-blocks-key.md).
That token, and with a first token the prompt, counts in the usage. A `DELETE` ends the work at once.

**Later.** The 300 s let an abandoned prefill run for too long, and two limits of this fix could keep a request from ever finishing. [Both are fixed](abandoned-prefill-outlasts-leak-check.md).

**Still so.** A stream's first outage of over 2 s stops its prefill. That loses the positions that have not finished every layer, and all of them if the prompt's log probabilities are requested.
It happens once per stream. A station that crashes announces nothing, so on bands its prefills are repeated, once per crash. Both cost only time, and no promise bounds the first token.
