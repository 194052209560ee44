# An independent check of the prefill pipelines

A tester who wrote none of the code tried to break the [pipelines](standing-pipelines.md), their [layout and admission](pipeline-layout.md),
the [trailing first pass](first-pass.md) and the [slides](token-tail.md), while they were being finished.

**Result: no wrong, changed or lost token, no crashed node and no silent connection.** Every stream on real processes finished.
In the simulator, one stream ended with `internal_error` on the first build. Four lesser findings are open.
The review of the tests is in [changed tests](changed-tests.md#prefill-pipelines).

## Real processes

Clients used three keys and sent chat, completions, Responses, schemas, sampling, `echo` with log probabilities, next turns and repeated prefixes.
They disconnected during prefill and decoding, resumed at other stations, raced and deleted. Each 4 to 12 s, a random fault killed, paused, isolated or wiped
the entrances, one to three stops or the scheduler's station for 0.5 to 25 s. Others drained stops, cut links or disconnected all clients.

A checker that imports nothing from the product compared token ids, digests and log probabilities with `orbitmesh reference`. It also checked traces, replays,
usage, the 10 s limit and the logs. The runs shared five cores, with a lateness p99 of up to 430 ms, so they say nothing about speed. Each ran once, for 110 to 150 s.

| Commit | `small` on bands, with | Faults | Requests | Tokens compared | Violations |
| --- | --- | --- | --- | --- | --- |
| 5d9bddf | No change | 17 | 104 | 870 | 0 |
| 5d9bddf | 10 planes, 4 rings, 7.28 GFLOPS | 12 | 75 | 619 | 0 |
| 5d9bddf | 100 Mbit/s, 250 MB of KV memory | 10 | 75 | 617 | 0 |
| 5d9bddf | Two launchers, the start of a rollout | 12 | 90 | 745 | 0 |
| 5d9bddf | 4,000 MB for weights, 1% frame loss | 23 | 49 | 356 | 0 |
| 9f30f2b | A third of `lumara` instead: 352 satellites, 4 pipelines | 9 | 133 | 949 | 0 |
| c289407 | Prompts of 1,500 tokens on average | 15 | 13 | 71 | 0 |
| 8cc3559 | 12% link failures | 23 | 75 | 1,583 | 0 |
| 0f43158 | No change | 29 | 55 | 354 | 0 |
| 0f43158 | 3 rings, two launchers, etcd, the start of a rollout | 18 | 36 | 280 | 0 |
| 0f43158 | 200 Mbit/s, 0.5% frame loss, 250 MB of KV memory | 11 | 85 | 523 | 0 |
| fbaf4fe | No change | 26 | 69 | 446 | 0 |
| fbaf4fe | 10 planes, 7.28 GFLOPS | 10 | 73 | 389 | 0 |
| fbaf4fe | A rollout on 20 Gbit/s links, with replies of both models | 12 | 95 | 664 | 0 |
| All | | 227 | 1,027 | 8,466 | 0 |

No rollout completed within its run. Three drains exceeded their timeouts of 5 to 25 s while streams depended on the nodes.

The 17 reproductions of earlier bugs on bands ran on 9f30f2b, and 13 printed their expected results. Three rejected the busy host, and one lost a cached prefix (below).
Those four passed on c289407. Five that concern the first pass or the cache also passed on 0f43158.

## Simulated

Each seed drew 2 to 9 planes, 2 to 4 rings, whole or sliced experts, slow or lossy links, small KV memory, and duplicated or reordered frames. Eight seeds had 32 layers, and the others 4.
Faults hit the pipelines and the scheduler for 30 s. In 36 seeds they also hit a lane's members or the stops within 0.4 s of a trailing pass's start.

| Commit | Seeds | Streams compared | Findings |
| --- | --- | --- | --- |
| 5d9bddf | 56 | 895 | One `internal_error`, and six false alarms of the stop check |
| 9f30f2b | 69 | 1,430 | One more false alarm, and one unexplained alarm |
| c289407 | 25 | 459 | Two seeds with stalls after wipes |
| 0f43158 | 43 | 839 | One seed with stalls after a wipe |
| fbaf4fe | 44 | 985 | None |

- The `internal_error` came from a plan that could not be encoded, apparently because it named worker -1. bdd89e5 changed that choice, and the error did not recur.
- The stop check kept the quarters of a chunk's first input, although a rebuilt layer can send the other two. 787ba33 corrected it, and the alarm did not recur.
- The tester's leak check also flagged the weight transfers to wiped satellites on slow links. Those are no leak, and were then excluded.

## Open findings

1. **Stalls after wipes, simulated.** With 2 or 3 planes, streams are admitted and then time out while copying, long after the last fault. One seed did so for 55 s.
   At 30 Mbit/s, another had unfinished streams after 200 s. Each connection got an explicit error. The likely cause is a lane with a member that still fetches its weights. The earlier prefill was not compared. It has since been [fixed](bugs/531-stalls-after-wipes.md).
2. **A burst passes the limit on the wait, measured on c289407.** 14 simultaneous prompts of 1,500 tokens were all admitted, and the last waited 135 s. The limit on the predicted wait is 60 s.
   Another key's prompts of 20 tokens took 2.4 s (at most 12 s), and flex prompts at most 37 s. On a busy host, four admitted prompts got `generation_stalled` with no fault.
3. **One lost prefix, measured on 9f30f2b on a busy host.** A repeated prompt of 700 tokens was computed again, with no warning in the log. It did not recur in two real runs and 20 seeds.
4. **One stop that ended 31 ms early, simulated on 9f30f2b** with duplicated and reordered frames. It is unknown whether the stop or the check was wrong. The seed passes on fbaf4fe, with other placements.

## Not tried

Full-size `lumara`, runs of over three minutes, real checkpoints, separate machines, unequal key weights, and commits after fbaf4fe.
