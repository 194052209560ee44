# Saving streams

## Problem

A token must be saved before it is sent, once, and without a gap. Store requests overlap, may have an
unknown outcome and may apply late. Two stations may generate one stream, and a `DELETE` may arrive at a
third. The options below were compared by reasoning, and only the chosen ones were built.

## The condition of a save

| Option | Consequence (calculated) |
| --- | --- |
| Compare-and-swap on one record per stream | Two writes per token. A `DELETE` needs 100 ms to read and swap, so it often loses to a stream that saves every 170 ms |
| Require `status = open`, and that the token's key is absent (0.1.0) | One write per token. A `DELETE` never has to retry, and a late save cannot recreate a swept stream |
| **The same, and the previous token's value** | One more lookup per save. The request carries each trace twice |

0.1.0 did not check the previous token, on the reasoning that a station has one save in flight per stream, starting at
the first token that it does not know to be saved. That was wrong: it assumed that the store never forgets. After a
rollback of the store, an open connection got 45 more tokens and `[DONE]`, and the stream could not be replayed. The
objection to the check, that overlapping saves fail when reordered, never applied, because saves of one stream do not
overlap. Tokens of a stream are normally further
apart than the round trip, so they do not wait, and a burst is saved in one transaction.

A failed condition has one handler, whether the cause is another station, the station's own earlier attempt, a `DELETE`
or a loss: read from the last known token, compare, and send the saved version. The station that loses pays a second
round trip. Saving lost tokens again from memory was rejected, because it would hide a store that has lost other streams too.

## Text is stored

0.1.0 stored only token ids, and derived text and finish reason on every replay: one code path, and fewer bytes. That made
a replay a function of the release. Once completions kept their leading space, a saved reply of 4 tokens with
`stop=" green"` replayed as one empty token.

Format 2 decodes before the save, and stores text, finish reason and the text held for a stop string in the token's own
entry, so no crash can separate them. The held text serves twice. A `DELETE` releases it without a further write, where a
final entry written by the `DELETE` would have raced with saves. And a resume restores it, so a later decoder that would
have held other text neither repeats nor drops it.

Each value has a CRC-32 of its key and content. A checksum in the store's back ends would have covered plans too, but
conditions compare values, so every value without one would have needed rewriting first. Plans, the epoch counter and the
lease have no checksum of this kind yet.

Cost, measured as CPU time per saved token with 100 streams, a fake generator and SQLite in memory (best of 9 runs, which
varied twofold on a shared host): the stream code went from 19 to 23 µs, and the store from 17 to 20 µs. A token costs
about 5 ms at the station and 1.4 ms at the store. It still waits for one round trip.

## The model's identity

The model digest covers the packed blocks, the arithmetic version and every field of `ModelConfig`, so a new field made
every saved stream a 410.

| Option | Consequence |
| --- | --- |
| A new digest of the source tensors, and the old one computed when an old stream is met | Two rules. The old one reads all weights inside a serving station, for seconds on a real model (estimate) |
| Accept any old stream whose tokenizer matches | Continues a stream with another model's weights |
| **Freeze the serialization that 0.1.0 hashed, as a function of the source tensors** | One rule. Loading reads the weights twice: 0.07 of 0.30 s for the stand-in (measured) |

The stand-in's weights are calibrated with the kernels, so a change of arithmetic can change them, and with them its
identity. A test pins it.

## Streams of format 1

Their text depends on all earlier tokens, so they cannot be read in pages. Converting them in memory on each read would
have kept the unbounded replay below. Instead the first read rewrites the stream, 100 tokens per transaction and the request
last, and everything else knows only format 2. Measured: 1.3 s for 2,000 traced tokens. Such a stream also continues under
the old decoder, because the two decoders withhold different text around an incomplete character.

## Replays

0.1.0 loaded the whole stream for each resume, and handed all of it to the HTTP layer. Now a replay reads pages from its
position, and asks for the next when the socket has taken the last. Only a stream that must continue loads all its
tokens, once per station. Reads are limited per API key, and later pages go before first ones: in arrival order, every
replay of a flood would grow at once and time out in its middle.

Measured on `small` with the embedded store, one run each: one key requests a stream of 2,000 traced tokens, while another
key streams. Memory is the peak growth of the resident size in 9 s. The cases ran in this order in one cluster, so a later
one reuses freed memory. The new figures include the HTTP layer's [fair sharing](fair-sharing.md).

| Load | 0.1.0: station / store, MB | Other key's longest gap | Now: station / store, MB | Other key's longest gap |
| --- | --- | --- | --- | --- |
| 60 unread replays | 1,277 / 325 | 6.1 s | 68 / 1 | 0.23 s |
| 60 unread replays without streaming | 928 / 363 | 9.0 s | 567 / 0, with 43 refused | 0.28 s |
| 300 resumes after token 1,998 | 0 / 1,450, with 243 refused | Refused | 0 / 0 | 0.21 s |
| 600 unread replays | Not run | | 72 / 0, with 438 refused | 0.25 s |

A response without streaming must exist whole, so only the key's share of 256 MiB bounds it, and the resident size is about
twice the share. The price of pages is one round trip each: that stream replays in 1.1 s instead of 0.3. Clients take the
first second of a resume for the replay, so pages without traces have 512 tokens, and 2,000 tokens take 5 round trips.

## Refusals and idempotency keys

The request is saved in parallel with admission, which takes 50 ms off the time to first token (calculated), but a refused
request is then already in the store. 0.1.0 took the key in that same transaction, and rolled both back on a refusal. A save
that timed out and applied later kept the key, and a retry with another body got a 422.

| Option | Consequence (calculated) |
| --- | --- |
| Retry the rollback until the store returns | Races with the client's retry, and is lost with the station |
| Let another body take over a key whose stream has no token | Takes it from a stream in prefill |
| **Claim the key in a second transaction, after the save and the admission** | One more write and round trip before the status line, in parallel with the prefill |

The claim can time out too, and no protocol removes that case. There the station retries a rollback without a deadline. It
first deletes the stream if the key is free, which fails a late claim, and then deletes both if the claim has applied. A retry
at another station may be streaming it by then, so that retry writes a `shared` entry, and the deletion requires its absence.
A refusal of a request with a key waits for the save's result, because the key may name a finished stream that needs no admission.

## Retention

Expiry by creation time would delete a stream that is still running, and moving an index entry with
every token would triple the writes. A stream in use records its activity every 10 s. When the sweep
reaches an index entry it deletes the stream or moves the entry, conditional on that record.

Those 10 s are emulated, and 0.1.0 allowed them 20 s of wall time, so `time_scale=6` with `retention_s=10` deleted running
streams. The record is now a lease: the writer, which knows its own time scale, saves the wall time at which it ends.

## Exceptions

A station exits on any exception, because its state cannot be trusted afterwards. That let one undecodable reply end every
stream, at each station in turn. A stream's state is private to it, so its event handlers now end its own connections with
`internal_error`. The log has the exception's type and frames, but not its message, which quoted the reply.

## Checks

Simulated in virtual time: with 200 streams that each produce a token within 20 ms, no token waits more
than 2 ms beyond the round trip. In 60 seeds with three competing stations, refusals, disconnects,
deletions and 15% of store requests lost, unanswered or applied 3 to 12 s late, every client saw the same
tokens, epochs and traces, and each token was in the store before it was sent.
