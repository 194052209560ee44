# An independent check of stations with workers

A tester who wrote none of the code tried to lose confirmed data or get a wrong answer, after these changes: workers and scheduler processes, etcd over gRPC,
the new retention sweep and usage settlement, hosts' roles, followers that are sent their tokens, and tokens that are taken from a lane's log.

**No data was lost, and no token, log probability or usage total was wrong.** Two smaller promises failed at stations with workers:
[the time of deletion](bugs/stopped-worker-delays-retention.md), which is fixed, and [the polls of a background response](bugs/background-polls-at-workers.md), which is open.

## Promises and checks

| Promise | Check |
| --- | --- |
| Every token equals the reference | Ids, state digests, the reply's length and each chosen log probability equal `orbitmesh reference`. Choices and batch lines have no log probabilities |
| Acknowledged tokens never change, and arrive in order | Each chunk equals its first delivery in every field. Sequence numbers continue from `starting_after` |
| They are saved | After SIGKILL of every launcher and a restart, all replay while every satellite is isolated |
| A token or an error within 10 s, and no truncation | Gaps on each connection of a stream with a token, except at a paused or killed station. Every response ends with `[DONE]` or a documented retryable error, unless its socket breaks or is silent |
| One stream per `Idempotency-Key` and API key | Repeats return the same stream. Another body gets 422, and another API key 404 |
| No token after `DELETE` | All readings end at the same token |
| Each token counts once | `GET /usage` equals the clients' own counts of requests, prompt tokens and completion tokens for each key |
| A batch has one result per line | The output file, also after the restart and the restore |
| A backup has everything | The same replays, usage and fleet after a restore into the other back end |

## Method

Real processes on `small` with bands, 9 planes, and the stand-in cut to 4 layers. Each station had up to two workers, and `service.connections_per_process` was 2.
The four cores were shared with other work, so the lateness p99 was 100 to 220 ms. A gap within the limit is still evidence, but throughput is not.

Sessions used three API keys, one with `max_streams = 3`, and all tiers. Of their requests, 60% were sampled, 35% had log probabilities, and 25% a JSON schema. Some had penalties or traces.
Completions shared five prompts or continued a reply, so that streams with different seeds shared KV rows.
A stream was read once, or with reconnects at random stations after 1 to 20 tokens or 0.05 to 1 s, or by three readers at once, or it was suspended or deleted.
Another client sent each request with `n = 3` twice at once, and a batch of 24 lines ran beside them.

Faults came every 3 to 9 emulated seconds on average, lasted 0.5 to 16 s, and overlapped. They killed, paused or isolated a worker, a scheduler, a station, the busiest satellites, a plane or a region,
cut a station's or satellite's links, or killed, paused or wiped a store member. With three launchers, one was also killed, paused or sent SIGTERM.

## Runs

Each ran once, on 317dd6c unless it says otherwise. Times are wall-clock seconds of load, and gaps are emulated seconds.

| Setup | Load, time scale | Faults | Streams | Chunks compared | Tokens against the reference | Longest gap | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Embedded, 1 launcher, with a restore | 60, 1 | 12 | 86 | 17,084 | 5,357 | 8.1 | Passed |
| etcd, 3 launchers, 4 cells, with a restore. Three satellites were added and two retired | 150, 2 | 19 | 30 | 5,534 | 2,192 | 8.3 | Passed |
| etcd, 1 launcher, 1% of frames lost, a fault every 2 s | 150, 2 | 54 | | 325 | None | 8.3 | Stopped during the restart, because three clusters had saturated the cores |
| Embedded, 1 launcher, 0.5% of frames lost, most faults on stations' processes | 150, 1.5 | 25 | 91 | 20,351 | 7,393 | 8.2 | Passed |

A further run on etcd sent bursts of six requests to one station with two workers:

| Case | Result |
| --- | --- |
| A key is replaced before the workers start. Then the file is invalid while they restart | 401 for the old key and 200 for the new one, 12 of 12 each |
| Nine requests with `max_streams = 3` | 3 served, and 6 got 429 |
| An exhausted `tokens_per_day` | 402, 6 of 6 |
| Workers start at a drained station, and at an isolated one | 503, 6 of 6 each |
| Workers stop when unused, and start again | All served, and the token counter of `/metrics` did not fall |
| Workers are killed under four background responses | All finished, and usage was exact. Three finished late, which led to the open bug |
| A retention of 40 s | No early deletion. One stream was gone when it was read after 132 s, and four were still there after 91 s |

## Observations

- A `POST /fleet` that waits while its launcher stops gets a plain 500. The retirement still completed.
- A restart of all hosts logs ``drained until `orbitmesh drain --undo` `` for a host that was killed during its SIGTERM drain. That host ends the drain itself moments later.
- A wrong guess: that tokens from a lane's log could belong to another stream with the same prompt. The code compares the stream's id, and the shared prompts showed no such token.

## Not tried

A full-size fleet, a real model, an external etcd, a full store, old disks, power loss, upgrades, fixed lanes, public prefixes, tools, stop strings, streamed Responses, and the gateway.
The runs did not count how often a token came from a lane's log, a replica or another station's announcement, so they show only that faults which should cause these gave no wrong token.
The harness was a throwaway script, and was not tested against deliberately wrong answers.
