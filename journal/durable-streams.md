# Saving streams

## Problem

A token must be saved before it is sent, once, and without a gap. Store requests overlap, may have an
unknown outcome and may apply late. Two stations may generate one stream, and a `DELETE` may arrive at a
third. The options below were compared by reasoning, and only the chosen ones were built.

## The condition of a save

| Option | Consequence (calculated) |
| --- | --- |
| Compare-and-swap on one record per stream | Two writes per token. A `DELETE` needs 100 ms to read and swap, so it often loses to a stream that saves every 170 ms |
| Require the previous token's value | The request carries each trace twice, and an overlapping save fails whenever requests are reordered |
| **Require `status = open`, and that the token's key is absent** | One write per token. A `DELETE` never has to retry, and a late save cannot recreate a swept stream |

The last option does not check the previous token. Instead a station has one save in flight per stream,
starting at the first token that it does not know to be saved. Tokens of a stream are normally further
apart than the round trip, so they do not wait, and a burst is saved in one transaction.

A failed condition has one handler whether the cause is another station or the station's own earlier
attempt: read those tokens, compare id and digest, and send the saved version. The station that loses
pays a second round trip.

## The finish reason is not stored

It is a function of the request and the token ids, as is each token's text. One code path serves live
tokens and replays, and no crash can separate the last token from its finish reason. A burst may save
tokens beyond a stop string; they are never sent or counted.

## Refusals and idempotency keys

The request is saved in parallel with admission, which takes 50 ms off the time to first token
(calculated), but a refused request is then already in the store. Deleting it unconditionally is wrong: a
retry with the same key at another station may be streaming it. That retry writes a `shared` entry, and
the rollback requires its absence. A refusal of a request with a key also waits for the save's result,
because the key may name a finished stream that needs no admission.

## Retention

Expiry by creation time would delete a stream that is still running, and moving an index entry with
every token would triple the writes. A stream in use records its activity every 10 s. When the sweep
reaches an index entry it deletes the stream or moves the entry, conditional on that record.

## Checks

Simulated in virtual time: with 200 streams that each produce a token within 20 ms, no token waits more
than 2 ms beyond the round trip. In 60 seeds with three competing stations, refusals, disconnects,
deletions and 15% of store requests lost, unanswered or applied 3 to 12 s late, every client saw the same
tokens, epochs and traces, and each token was in the store before it was sent.
