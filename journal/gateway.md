# The gateway and background responses

## Problem

Only `bench` could resume. Stock `openai` failed on a dropped connection, and `chat` gave up after 3 s. Behind a default nginx, a long
reply without streaming was generated three times and ended in a 504.

## One client

`client/resumption.py` has the timeouts, the backoff and the choice of the next station, without I/O. `bench` subclasses it to record
tokens, also in the simulator. The gateway and `chat` share a subclass that relays events as bytes, and never parses a request.
Chunks without a number, such as usage, are repeated by every resume, so it holds them until `[DONE]`.

## A reply without streaming

Such a connection is silent until its end, so a stall looks like a long reply. Only the last option was built.

| Option | Drawback |
| --- | --- |
| Stream, and assemble the result in the gateway | A second implementation of three result formats |
| Stream, and then fetch the saved result | The reply crosses the link twice, and `n` above 1 has no stream |
| Whitespace before the JSON body | An error can no longer have its status, and progress is invisible |
| Progress events, then the result as an event | A station extension, and each retry uploads the body again |

Measured on real processes (`small`, 4 layers, 150 sampled tokens; three drops, a stall and a 180 s outage of all stations): `openai`
with default settings got the reference's tokens, and the stations saved exactly 150. The test took 194 s with streaming and 215 s without.

## Background responses

The station keeps a connection of its own to the stream, so the stream manager is unchanged. If every polled station did that, a load
balancer would have one reply generated on many lanes. A station therefore takes over only after its polls find no new token for 10 s.
An index of such streams in the store would survive the loss of a station without polls, and is not built.
