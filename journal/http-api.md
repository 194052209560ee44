# The HTTP API shares a station's event loop

**Problem.** A station's node logic and its HTTP server run on one asyncio loop, so any time that a request holds
the loop or the GIL is added to the inter-token latency of every stream at that station. One station may also have
to deliver 2,000 tokens/s.

All figures were measured on real processes, on a 32-core host that other work kept at a load average of 10 to 60.
They are therefore pessimistic, and the three runs of each are all given.

## Parsing a prompt without stalling streams

The measure is the longest delay of a 1 ms sleep in the main thread while a worker thread does the work.

| Work in the worker thread | Longest stall, ms |
| --- | --- |
| `Tokenizer.encode`, 1 MB of English | 765, 514, 471 |
| `Tokenizer.encode_batch_fast`, the same text | 13, 8, 7 |
| Whole request, 1 MB of text, refused by its length before tokenizing | 2.2, 2.2, 3.4 |
| Whole request, 65,000 CJK characters, with `encode` | 96, 95, 106 |
| The same with `encode_batch_fast` | 4.1, 3.0, 4.0 |
| Whole request, 250,000 empty arrays in an unknown field, no limit on their number | 285, 290, 188 |
| The same, refused by counting brackets before parsing | 2.5, 2.1, 2.9 |
| Whole request, 340,000 token ids (the worst case found that remains) | 6.6, 6.5, 6.4 |

- **A worker thread alone did not help.** `encode` in the `tokenizers` library holds the GIL; the batch calls release
  it. The tokenizer now sends a batch of one.
- **Wrong guess: that a 1 MiB body with a nesting limit is cheap to decode.** A wide body is shallow, and it stalled
  the loop longer than the tokenizer did. A body of the same size that holds only integers takes 6 ms, which points
  to the garbage collections that creating containers triggers. The NumPy scan that finds the nesting depth now also
  counts containers, and more than 8,192 are refused.
- Text longer than 32 characters per token of the context limit is refused untokenized. This bounds the one parser
  thread's time per request at about 60 ms.

## The path of a token

The station's callback appends the token to a deque and sets an event. The response's task encodes a dictionary with
msgspec and calls the ASGI `send` directly. One timer per connection, re-armed only when it fires, serves both the
keep-alive comment and the slow-reader check, so a token creates no timer.

Server CPU with 200 streams at 10 tokens/s each, including the scripted station that produced the tokens, the
requests themselves and the socket writes:

| Chunks | CPU per token, µs | Share of a core at 2,000 tokens/s (calculated) |
| --- | --- | --- |
| With token ids | 104, 128, 125 | 21 to 26% |
| Also a trace of 194 entries | 188, 213, 212 | 38 to 43% |

That leaves enough headroom, so nothing further was tried. Starlette's `StreamingResponse` was not timed: it fixes
the status before the first event, and the status has to wait for admission so that a refusal is a 429 or 503.

Later the writer stopped using ASGI for token chunks, and frames them itself, because the move to h11 (below) would
otherwise have made every token dearer. Measured with 200 streams and 4 tokens per wake-up, alternating with 8b50e60:

| Version | CPU per token, µs | 8b50e60 in the same runs |
| --- | --- | --- |
| h11 through ASGI | 86, 66, 69 | 64, 65, 61 |
| Chunks written to the transport, and the token counter read from the station's status | 54, 62, 50 | 58, 66, 67 |

Writing from within the station's callback would also save the task's wake-up. It was not built: an exception in one
stream's formatting would then unwind through the station, and the API is about 1% of a station's 5 ms per token.

## The HTTP parser

`curl --http2` and Java's `HttpClient` offer `Upgrade: h2c` on a plain POST. httptools (llhttp) treats everything after
the headers of such a request as the new protocol, so the body was lost, on the admin port too. Reading uvicorn's two
protocols for more of that kind showed that the httptools one also sends chunk framing to HTTP/1.0 clients, which is what nginx
long was by default, and parses a whole read of pipelined requests at once.

| Option | Verdict |
| --- | --- |
| Keep httptools, and feed the request to a new parser without its `Upgrade` header | Not built. HTTP/1.0 and pipelining would each need another patch of uvicorn's state |
| A server with HTTP/2 | Not built. The offer may be declined, and a proxy already provides HTTP/2 with TLS |
| **uvicorn's h11 protocol** | Chosen. It handles all three, and limits headers itself. It is slower per request, which the [scheduler](fair-sharing.md) bounds |

The correct HTTP/1.0 response has a trap: it ends by closing, so a killed station would look like a complete stream, and
OpenAI's client takes a stream without `[DONE]` for a success. Such a socket now has `SO_LINGER` 0 until its response is
complete. With nginx 1.31 and `proxy_http_version` 1.0 or 1.1, killing the station gives `curl` exit status 18.

## Counting tokens

Metrics were taken per connection, so two connections to a stream counted it twice, at one station or at two (60 tokens for 30,
measured). Histograms now come from one meter per stream and station. The token counter is the number of tokens that the
station saved, which the store makes unique across stations. It misses a token whose save succeeded but whose reply was lost.

## Slow readers

A limit on buffered bytes or tokens was rejected without being built: a resume replays up to 2,048 tokens in one
call, which would look like a slow reader. Instead the buffer holds references to tokens that the stream manager
keeps anyway, and they are formatted 16 at a time when the socket accepts data. A reader is slow when one write has
blocked for 10 s.

## The dashboard

The launcher reduces the status before the browser sees it, and shares one result per second among all viewers. With
1,056 satellites and 25 streams:

| Request | Bytes | Time, ms |
| --- | --- | --- |
| `/status`, which the page would otherwise poll | 921,000 | 33, 24, 24 |
| `/dashboard/state`, including the metrics of 12 stations | 61,000 | 78, 78, 43 |
| `/plans` | 368,000 | 13, 17, 19 |
| `/dashboard/lanes` | 7,200 | 13 (then 1.5 and 2.3 from the cache) |

The map is redrawn only on new data or input; a token's route is animated on a second canvas. During continuous
zooming in Chromium without a GPU, a frame took 33 ms at the median and 44 ms at worst. The effect of an open page
on the cluster's latency was not measured.

The first map drew links as straight lines, which turned a short link across a pole into a line across half of the
world. Links are now great-circle arcs, and a second view shows slots by planes.

### Service state and the effects of faults

With the store paused, the first page looked healthy: it showed only figures, and those cover 30 s. The banner now uses the stations'
own health reasons and the state of the store's members. Measured on real processes of `small`, in Chromium: it named a paused
store after 0.8 s, and said "Not serving" after 6.8 s, when the stations did. One reply of 220 tokens continued across a killed
satellite, a killed station and that pause, and equaled the reference.

To say what a fault did, the launcher compares the stations' stream lists before and after it. Against scripted statuses the first
version passed. The real cluster showed three errors in it:

| Error | Fix |
| --- | --- |
| A fault of the store hit no stream | Every stream depends on the store |
| An earlier fault was blamed for what a later one did | A stream's outcome is frozen when the next fault hits it |
| A stream "stopped after 86 tokens" while its client had 65 | Count saved tokens, because a lane runs ahead of the store |

The chat first had its own resume loop, which the gateway's client replaced.

A click 8 px from a satellite missed its radius of 6 px, hit one of its links, and selected that link's first end, often the
neighbor. A radius of 12 px alone would cover a link of 16 px completely, so the middle fifth of a link takes precedence.

For the full size, statuses of a simulated `lumara` with 400 sessions (short prompts, 323 open streams, 173 lanes) were replayed through
the real routes. Measured on two shared cores, with the 12 mock stations in the server's process: `/dashboard/state` has 102,000 bytes and
takes 82 to 157 ms, a zoom step takes 45 to 52 ms at the median and 90 ms at worst without a GPU, and a hover takes 6 ms.

## Clients

Against a real `small` cluster, guidellm 0.8.1 completed 12 of 12 requests at a concurrency of 4, with one token per
chunk. `curl` resumed a stream and repeated an `Idempotency-Key` at other stations, and `openai` 3.80 streamed a chat.

With Granite, installed from a wheel: guidellm completed 6 of 6 requests, `openai` worked sync and async with and without
streaming, and it raised `store_unavailable` 8.1 s after the store was paused in the middle of a stream.

The documented nginx configuration passed chunks at once, but answered 504 after 60 s to a request without streaming:
110 tokens take 69 s on `strip`, and such a response has no keep-alive comments. With `proxy_read_timeout` it succeeds.
