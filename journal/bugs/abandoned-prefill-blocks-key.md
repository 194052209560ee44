# An abandoned prefill locked its key out

**Found by** the second independent test of the API. A key with `max_streams = 1` sent a long prompt, resumed once, and left. With no connection open, its requests got 34 refusals over 107 s.

**Cause.** [A reconnected client's generation continues](204-prefill-across-disconnects.md) until its next token, for up to 300 s. It counts toward `max_streams`, and nothing stopped it for a connected client.

**Fix.** A generation that has had no connection for 2 s stops if a request of its key waits for `max_streams`. The request may wait at another station, so stations announce such keys in the new message `LimitedScopes`.

Not chosen: leaving these generations out of the count, with which a key could exceed its limit by disconnecting.

**Test.** The four abandoned cases of `test_only_an_abandoned_prefill_yields_to_a_request_at_max_streams` failed without the fix. The reproduction script now gets status 200 after 2.5 s, with no refusal.

**Cost and limits.** A key at its limit can lose the unfinished positions of a prefill whose client would have returned. [A later fix](abandoned-prefill-outlasts-leak-check.md) doubles the 2 s after each such stop, and lets requests that lack capacity stop it too.
