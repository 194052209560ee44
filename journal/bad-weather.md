# A station without a link, and a lost region

## The problem

A station whose links are cut, or lead only to lost satellites, ended every connection with an error. Its clients then all went to the next station, and
got new slots there, 16 at a time. The emulated physics lets another station generate, if the first one reads the saved tokens.

## Design

- **One entry.** The generator ends its generations with `NO_LINK`, and refuses new ones with it. The stream reacts by asking another station, and becomes an ordinary follower.
  Every endpoint, deletion and usage then work unchanged, because only the generating station saves.
- **The request is a provisional claim.** If the other station is lost or never answers, that claim expires, and the next station is asked. Each is asked once per saved token.
- **No oscillation.** A follower takes over only when the claim ends, so returning links move nothing. New streams start locally after 2 s with a link, because a new link to a dead satellite looks usable.
- **Offers only on request.** Periodic offers would be 4,500 messages/s at 48 stations (calculated). The choice adds 2 ms per running stream to the route delay from the rows. That weight is not tuned.
- **Key limits.** The first station checks the quota, and counts a delegated stream against `max_streams` for 1 s. Otherwise a burst would pass once at each other station.
- **The cost.** A new stream is saved and has its `Idempotency-Key` before the other station admits it. A refusal still precedes the response, but the record stays until its retention ends.

Not built: forwarding tokens between stations, which the physics forbids, and relaying all of a station's packets, because tokens must come down where they are generated.

## Each part's gain

Simulated: 72 satellites with bands, the test model of 4 layers, 20 streams at the cut station, 174 tokens/s before the cut. One run each.

| Variant | Gap p50 / longest | Tokens in the next 3 s | Errors |
| --- | --- | --- | --- |
| No delegation | No further token | 10 | 20 |
| All parts | 0.74 / 0.85 s | 419 | 0 |
| Without the inherited slot | 0.86 / 1.29 s | 385 | 0 |
| Without closing the old runs through another station | 0.87 / 0.99 s | 265 | 0 |
| All parts, and the cut station has the scheduler | 0.88 / 0.99 s | 390 | 0 |

An old run that nobody closes computes its 24 positions of credit on the boards that its successor inherits. The scheduler stays on a cut station, because it uses
only the terrestrial network, and an election takes 1.5 s (calculated) just when those streams need it. Moving it was not built.

## Measured on real processes

Single runs on a shared host. Every token was verified, and none was wrong.

| Run | Exposed streams | Their gap p50 / longest | Errors | Lowest 20 s of output | Lateness p99 |
| --- | --- | --- | --- | --- | --- |
| `lumara`, 400 sessions, `time_scale` 2, 205 s, the busiest station cut at 125 s for 60 s | 96 | 2.07 / 2.93 s | 0 | 94% | 4.9 ms |
| `small`, fixed lanes, 12 sessions, cut for 30 s | 6 | 0.83 / 0.94 s | 21 | 10% | 360 ms |
| `small`, bands, the same | 6 | 1.31 / 2.01 s | 23 | 0% | 344 ms |
| `small`, fixed lanes, at `time_scale` 1.5 | 6 | 0.73 / 0.91 s | 0 | 88% | 2.2 ms |
| `small`, bands, the same | 4 | 1.61 / 1.63 s | 0 | 90% | 2.2 ms |

On `lumara`, ITL was 521 / 589 ms at p50 / p99, first tokens took 3.8 / 11.6 s, and no client reconnected. The two first runs of `small` ran side by side, and both stalled for 25 s
from 11 s after the cut, on a saturated host. The simulator ran the same workload on bands with no error.

The losses below ran on `strip` with 24 sessions, `time_scale` 1.5 and the first version of the KV replicas. All were host-limited. The promises held, and each replacement joined.
The lost launcher had one of the three stations, the busiest. **Every run misses the goal** of 95% within 10 s, and the cause is not known.

| Loss | Exposed streams | A token within 10 / 30 s | Lowest 20 s of output | Lateness p99 |
| --- | --- | --- | --- | --- |
| Two bands | 2 | 50% / 100% | 92% | 36 ms |
| `benchmarks.lost_host`, first run: a pause of 30 s | 13 | 69% / 85% | 34% | 205 ms |
| Its kill | 0 | | 78% | |
| Second run: a pause of 60 s | 10 | 90% / 100% | 76% | 94 ms |
| Its kill, 35 s before the end | 3 | 0% / 33% | 57% | |

## Wrong guesses

- With every satellite dead, a request went from station to station, each with stale evidence of health and a new timeout, and failed after more than 10 s. A station
  that loses its own link now returns a delegated stream at once. [A related case](bugs/delegation-restarts-progress-timeout.md) needed a timeout at the follower.
- The outage's message first replaced the one in `/health` that names a missing block.
- Holding a stream's slot looked like inheritance in a test of one stream, which took the lane's second slot. The test now has eight.
- Applying a station's cut to every satellite's `has_faults` would have taken all of them out of the compiled loop. Only those in its view leave it.

## The interior of a lost region

Only a region's edge has live neighbors that report it. The scheduler took the rest for lost only if no ground link was scheduled into it.

| Option | Verdict |
| --- | --- |
| A satellite is lost if it is nearer to a silent one than to a reporter | Rejected on paper: the first report of one silent satellite loses half of the shell |
| Stations report their silent ground links | Rejected on paper: each new contact looks alive until it is used |
| **A component that borders a silence, and does not report it within 1.5 s, is lost** | Chosen. The outage notice floods every live component and tries those links, so it needs no new message |

An edge link that was down during the flood joins the interior to the shell when it returns. A new link therefore gets the notice, and the interior stays lost for 1.5 s.
Removing the rule, that delay or the reporters' evidence each fails a test in `tests/faults/test_lost_region.py`. The rule is verified in the simulator only.

## A pause of all satellites

`test_short_congestion_turns_no_decoding_stream_into_a_resume` pauses them for 2 s. The busy station noticed first, and handed its streams to idle ones, which then returned them.
Its own links were back by then, but its outage lasted 2 s longer, so the streams ended with an error. A station now delegates only while it has no link.
Our first guess was that the other stations' links had returned sooner. A delay of the handover changed nothing.

A longer pause then failed `test_refusal_raises_in_both_clients_and_a_resume_works` in one run. By the code, a stream that every station had returned ended at once, although earlier releases wait 8 s.
It now retries at its own station until its connections' deadline.
