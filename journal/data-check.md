# An independent check of stored data

A tester who wrote none of the code tried to lose confirmed data after packs, the settler, delegation and the transfer of rollouts were added. **No data was lost, and no token, log probability or usage total was wrong.**
Two repeats of an `Idempotency-Key` got a wrong answer: [one after a delegated refusal](bugs/delegated-refusal-keeps-key.md), and [one under a lower context limit](bugs/repeat-after-lower-context-limit.md). Both are fixed.

## Method

Real processes on `small`, with the stand-in cut to 4 layers. The host was saturated: the lateness p99 reached 120 to 220 ms in the three runs with faults where it was sampled, so the limit of 10 s was not checked.
The upgrades, the copies and the second rollout used `cost_model.source = "checkpoint"`.

The clients compared every field of each chunk with its first delivery, and each token, digest and chosen log probability with `orbitmesh reference`. Batch lines and choices were compared by token id, and background responses by text.
`GET /usage` had to equal their own count of requests, prompt tokens and completion tokens.

Five long streams of 1,000 to 1,300 tokens had traces, sampling or up to 20 alternatives. They reconnected at random stations, also at each of the tokens 998 to 1,002, while a second reader followed them. Replays began on both sides of page and pack boundaries.
About every 5 s, a station was killed, paused, isolated or cut, a store member was killed or paused, or two satellites were killed. With three launchers, one could also be killed or paused.

## Runs

Each ran once. The last two used 51978ac, and the others a8c828d.

| Run | Setup | Faults | Tokens against the reference | Replays | Result |
| --- | --- | --- | --- | --- | --- |
| Long streams, choices, deletions, batches and background responses. Then a kill of everything, and a restore into the other back end | Bands, etcd, 1 launcher | 26 | 6,547 | 289 | Passed |
| The same | Fixed lanes, etcd, 3 launchers | 16 | 6,978 | 289 | Passed |
| An upgrade from a killed 74abcb6 with a deployed model, a drain, a batch, and streams at 995, 999 and 1,003 tokens. Then another size and context limit, the other layout, and a restore of its backup | Fixed lanes, embedded, 1 | 5 kills of everything | 9,646 | 337 | [A repeat is refused](bugs/repeat-after-lower-context-limit.md) |
| The same from 6d5362c, without the batch | Bands, etcd, 3 | The same | 8,520 | 327 | The same |
| 11 kinds of request before and during a cut of two stations, key limits, a batch, and a retention of 40 s with two stations paused | Bands, embedded, 1 | 2 | 360 | 2 | [A refusal keeps its key](bugs/delegated-refusal-keeps-key.md). Replies were equal. Deletion took 62 s, and left no stream's key |
| An upgrade and a restore after 74abcb6 had discarded its rollout | Bands, embedded, 1 | None | 5 | | Passed |
| Five mixes of copied directories of 74abcb6 | Bands, etcd, 3 | None | | | Three with diverged copies were refused. Two with old or empty disks served every stream |
| A rollout whose source is deleted, across two restarts with other settings and two killed starts | Bands, embedded, 1 | 13 | 3,060 | 98 | Passed, but no lane had switched before the restarts. Stopped at 3 of 4 lanes |
| The same | Bands, etcd, 3 | 7 | 2,713 | 72 | Passed, with 1 and 2 lanes switched at the restarts. Four suspended streams got `model_changed` after their model was retired |
| 59 streams of three tiers and a batch of 40 lines | Bands, etcd, 1 | 6 | 5,810 | 118 | Passed. No stream was seen to lose its seat |

## Observations

- A backup of 6d5362c that is restored in a new directory serves `--model` without its drains, so unfinished streams of the deployed model get `model_changed`. The docs say that such a backup has no rollout, but the tester saw no warning.
- In one status sample of the last run, five `flex` streams waited while nothing ran, no fault was active and no station reported congestion. They and the batch finished within 45 s. The likely cause, not confirmed, is the documented rule that `flex` waits while the lateness is over half of its limit.
- A wrong guess: the code suggested that an upgrade revives a rollout that an earlier release had ignored, and a test with a hand-written record agreed. The real release deletes that record, so the test was dropped.

## Not tried

An external etcd, a full store, power loss, streams of over 1,300 tokens, public prefixes, added or retired satellites, the embedded store on several hosts, and copies that diverged under this release.
