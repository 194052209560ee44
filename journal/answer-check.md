# An independent check of answers, batches and keys

A tester who wrote none of the code listed what `docs/api.md`, `docs/batches.md`, `docs/gateway.md` and the changelog
promise, and tried to break it with `openai` 3.80 and plain HTTP. Everything is measured on real processes, on `small`
or `granite` with 3 cores, unless a row says otherwise. The commits range from a346e4a to aa11123, because fixes were
still landing. A *scripted* checkpoint has a next token that depends only on the previous one, so its reply is known.

## Result

No saved stream changed, and no batch result was lost, doubled or billed twice. Two cases gave a wrong answer.

**With tools and `response_format`, Granite always called a function.** The fix of "never calls" had mirrored the bug.
In 4 of 4 conversations that Granite answers in text without the format, it called `get_weather` with it: for "Hello,
who are you?", and again after each result, so an agent's loop could not end. The first mask allowed only a brace or a
call marker, and a model that means prose prefers the marker. An instruction in the prompt did not help (4 of 4).
The earlier reproduction asked only a question that needs a call. After cecc0ff, those 4 and an answer that starts with
`<strong>` are JSON, and 2 questions that need calls still get them.

**A batch that names a model can be answered by another.** Its lines named the listed model, and a rollout followed.
Of 228 replies, 168 came from the new model, with status 200 and the new name in `model`. Each line resolves the name
when it starts, and an unlisted name selects the current model. It was [fixed](bugs/batch-changes-model.md) after this check.

Smaller finds. All but `service_tier` were fixed afterwards, [the string](bugs/string-cannot-end.md) and [the others](bugs/batch-results-and-keys.md):

- A result file has a reply's U+2028 and U+0085 unescaped. `str.splitlines` made 9 pieces of 3 results.
- A line with `NaN` or a lone surrogate in its body, or above 1 MiB, has its number but no `custom_id` in its error.
- An upload that is repeated with its `Idempotency-Key` returns the id of a deleted file while a batch still uses it.
- OpenRouter's `reasoning: {"enabled": false}` is ignored as an unknown field. `service_tier` is not echoed.
- One of Granite's `strict` calls had `}}, {` at the end of a string argument, before a required key. The JSON was
  valid. The likely cause is the mask, which forbade closing the object.
- While a cancelled rollout returns its last band, the banner calls the cancelled model "the old model".

## What held

| Promise | Trial | Layouts | Count |
| --- | --- | --- | --- |
| A saved stream replays unchanged | 6d5362c saves scripted chats and responses. The new commit reads them whole, streamed and from a position, and gets their keys again | Both | 118 streams each |
| A new EOS, stop or seed rule changes no saved stream | The same, with 2 streams that 6d5362c left unfinished | Both | 11 streams each |
| The parsers drop no text, and every interface agrees | 19 scripted replies, with tools, `strict` and formats: chat and Responses, streamed or not, resumed at another station, and sent back as input | Both | 782 and 774 checks |
| Alternating roles refuse no client | Every sequence of up to 4 messages, under a strict template | Both | About 200 each |
| Reasoning and JSON outlast faults | A killed station, a paused store and a killed satellite | Both | 3 resumes each |
| A key has one stream | Three stations race with two bodies, while stations and the store are killed and paused | Both | 34 keys |
| A refusal frees its key | A 503 in a store pause, and then its station is killed | Lanes | 3 of 3 |
| A deleted response is gone | 8 kinds of read at 3 stations, also after a restart; 4 deletions during generation | Both | All 404 |
| A named model answers | Requests for both names during a rollout, with a killed station | Lanes | 396 requests |
| Traces and drains outlast a resize | From 6 × 8 to 7 × 9. With data of 6d5362c, from 6 × 8 on bands to 3 × 10 on lanes | Both | 9 streams, 3 drains |
| The gateway accepts a station's headers, and hides faults | 14 odd headers; replies under kills and pauses; a download of 64 MB across a kill and a pause | Both; the download on lanes | 22 replies, 3 downloads |
| Truncation keeps system messages, the last question and whole calls | Random conversations through `/tokenize`, with Granite's template | Lanes | 150 conversations |
| The turn after a truncation hits the cache | 14 turns of chat and of Responses, at changing stations | Bands | 276 of 313, and 261 of 307 tokens |
| A batch has each result once, and is billed once | 3 endpoints and `n`, with a killed station, two paused ones, a paused and a killed store, a restart and a restore. Chat replies equal direct ones. A cancellation stops the billing | Bands; lanes on etcd with a retention of 2 s | 89 + 300 lines each |
| Files as people save them | CRLF, CR, BOMs, blank lines, 6 unreadable files, 21 mostly bad lines | Lanes | Each read, or with its error |
| A grammar allows exactly its schema | In one process: random walks checked by `jsonschema`, and valid values with shuffled keys | | 3,444 schemas, 21,276 values |
| `plan --sessions` | Its suggested shell for 100 sessions reports 111. Dead satellites lower the roofline, and slow boards get the warning | | Calculated, not served |
| The dashboard reports a rollout | Chromium at 1440 × 900, with reloads, a cancellation and the keyboard | Bands | 1 run |

Of those schemas, 299 were refused, as unsatisfiable or for a documented limit on `minProperties` and `maxProperties`.
With a scripted model, 600 batch lines of one token took 10 s, and 50,000 bad lines in 64 MB took 26 s with the upload.

Three failed checks were the tester's wrong expectations: a second `DELETE` is a 200, a final Ctrl-Z gets a line's
error, and two listings differ if a batch ends between them. Two Granite requests got `overloaded` while three
clusters shared the 3 cores, and were repeated.

## Not tried

Several hosts; Granite on bands or under faults; a rollout on bands to its end; a batch's expiry, quota and storage
limits; the Vercel AI SDK itself; and the chat's scrolling.
