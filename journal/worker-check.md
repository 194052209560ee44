# An independent check of stations with workers

A tester who wrote none of the code tried to lose confirmed data or get a wrong answer, after these changes: workers and scheduler processes, etcd over gRPC,
the new retention sweep and usage settlement, hosts' roles, followers that are sent their tokens, and tokens that are taken from a lane's log.

**No data was lost, and none of 45,022 tokens differed from the reference. Usage was exact in all seven runs whose streams finished.** Two smaller promises failed at stations with workers:
[the time of deletion](bugs/stopped-worker-delays-retention.md), which is fixed, and [the polls of a background response](bugs/background-polls-at-workers.md), which was fixed later.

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

Real processes on `small` with bands, 9 planes unless a run says 4, and the stand-in cut to 4 layers. Each station had up to two workers, and `service.connections_per_process` was 2, or 1 with two long streams.
The four cores were shared with other work, so the lateness p99 was 30 to 450 ms. A gap within the limit is still evidence, but throughput is not.

Sessions used three API keys, one with `max_streams = 3`, and all tiers. Of their requests, 60% were sampled, 35% had log probabilities, and 25% a JSON schema. Some had penalties or traces.
Completions shared five prompts or continued a reply, so that streams with different seeds shared KV rows.
A stream was read once, or with reconnects at random stations after 1 to 20 tokens or 0.05 to 1 s, or by three readers at once, or it was suspended or deleted.
Another client sent each request with `n = 3` twice at once, and a batch of 24 lines ran beside them.

Faults came every 2 to 9 emulated seconds on average, lasted 0.5 to 16 s, and overlapped. They killed, paused or isolated a worker, a scheduler, a station, the busiest satellites, a plane or a region,
cut a station's or satellite's links, or killed, paused or wiped a store member. With three launchers, one could also be killed, paused or sent SIGTERM.

## Runs

Each ran once, on 317dd6c unless it says otherwise. Times are wall-clock seconds of load, and gaps are emulated seconds.

| Setup | Load, time scale | Faults | Streams | Chunks compared | Tokens against the reference | Longest gap | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Embedded, 1 launcher, with a restore | 60, 1 | 12 | 86 | 17,084 | 5,357 | 8.1 | Passed |
| etcd, 3 launchers, 4 cells, with a restore. Three satellites were added and two retired | 150, 2 | 19 | 30 | 5,534 | 2,192 | 8.3 | Passed |
| etcd, 1 launcher, 1% of frames lost, a fault every 2 s | 150, 2 | 54 | | 325 | None | 8.3 | Stopped during the restart, because three clusters had saturated the cores |
| Embedded, 1 launcher, 0.5% of frames lost, most faults on stations' processes | 150, 1.5 | 25 | 91 | 20,351 | 7,393 | 8.2 | Passed |
| etcd, 3 launchers with roles, and a rollout that switched 1 of 4 lanes | 150, 1.5 | 17 | 31 | 5,534 | 2,236 | 8.3 | Saturated. One stream and the batch did not finish |
| etcd, 1 launcher, 4 planes, 22 sessions and three long streams | 200, 1 | 19 | 32 | 5,771 | 2,683 | 9.6 | Saturated. The long streams and the batch did not finish |
| etcd, 1 launcher, 4 planes, a faster board, two long streams that finished after the restart | 170, 1 | 16 | 39 | 15,433 | 6,096 | 8.2 | Passed |
| e1442ef: etcd, 3 launchers of which one was killed, 4 cells | 200, 2 | 12 | 77 | 14,572 | 5,816 | 8.2 | Passed |
| e1442ef: embedded, 1 launcher, 4 planes, a faster board, two long streams, faults only on stations' processes | 200, 1 | 25 | 63 | 17,863 | 7,946 | 8.1 | Passed |
| e1442ef: embedded, 3 launchers with roles. Three satellites were added and two retired | 85, 1.5 | 7 | 52 | 12,807 | 5,303 | 6.6 | Passed |

A long stream has 1,030 tokens and three readers, one of which reconnects at each of the tokens 995 to 1,003. Only the run on e1442ef passed that pack boundary under faults.
Gaps were checked until the kill of everything.

In the two saturated runs, the lateness p50 was 20 to 40 ms, and work was unfinished 100 emulated seconds after the restart. So the usage check failed there, and shows little:
the totals had one token more than the client for each stream that was still generating, and lacked the batch's remaining lines. A `flex` line waits on a congested host, as documented.
In the rollout's run, one resume got `generation_stalled` eight times, for 66 emulated seconds, before its stream continued. The cause was not examined.

A further run on etcd sent bursts of six requests to one station with two workers:

| Case | Result |
| --- | --- |
| A key is replaced before the workers start. Then the file is invalid while they restart | 401 for the old key and 200 for the new one, 12 of 12 each |
| Nine requests with `max_streams = 3` | 3 served, and 6 got 429 |
| An exhausted `tokens_per_day` | 402, 6 of 6 |
| Workers start at a drained station, and at an isolated one | 503, 6 of 6 each |
| Workers stop when unused, and start again | All served, and the token counter of `/metrics` did not fall |
| Workers are killed under four background responses | All finished, and usage was exact. Three finished late, which led to the open bug |
| A retention of 40 s | No early deletion. One stream was gone when it was read after 132 s, and four were still there after 91 s. After the fix, in a shorter script, four were gone between 58 and 63 s |

## Observations

- A `POST /fleet` that waits while its launcher stops got a plain 500, and [now gets a 503](bugs/traceback-at-shutdown.md). The retirement still completed.
- A restart of all hosts logs ``drained until `orbitmesh drain --undo` `` for a host that was killed during its SIGTERM drain. That host ends the drain itself moments later.
- A wrong guess: that tokens from a lane's log could belong to another stream with the same prompt. The code compares the stream's id, and the shared prompts showed no such token.

## Not tried

A seat's preemption was not observed directly, and no rollout completed. Also not tried: a full-size fleet, a real model, an external etcd, a full store, old disks, power loss, upgrades, fixed lanes, public prefixes, tools, stop strings, streamed Responses, and the gateway.
The runs did not count how often a token came from a lane's log, a replica or another station's announcement, so they show only that faults which should cause these gave no wrong token.
The harness was a throwaway script, and was not tested against deliberately wrong answers.
