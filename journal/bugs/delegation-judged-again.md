# A delegated stream was judged again as a new request

**Found by** independent testers of 7519c25f, on real processes. When a station lost its links:

- a waiting request of the same key took a running stream's `max_streams` slot, in about a quarter of the trials;
- a running `flex` stream ended with `overloaded` in a nearly idle cluster;
- a drain of that station ended its streams at their next token, instead of after 30 s.

**Cause.** Admission belonged to a generation. The old one stopped, no station counted the stream until the next had read it from the store, and that one passed the whole queue again.
The grace period of a drain also covered only a station's own generations, and a drained station stopped following at once.

**Fix.** The stream has an `Admission`, which travels in `GenerationRequest` and lasts until a refusal ends a generation.

| Value | Reached when | The next generation skips |
| --- | --- | --- |
| `WITHIN_LIMITS` | The first station's queue has passed it | `max_streams` and the conditions of `flex` |
| `COMPLETE` | A generation has had capacity | Also the congestion window, the prompt backlog and a drain's refusal. It is first in the queue |

Between two generations, the stream's station counts it against `max_streams` and reports that to the others. A drained station starts to follow nothing, but continues until its grace period ends.

**Failed attempt.** A hold of a fixed second covered a store round trip of 50 ms, but not one of 700 ms. The stream now renews the hold until the next generation is admitted.
The first version of that renewed it only at the station that had lost its link, and missed the time in which a stream returns from its delegate.

**Not chosen.** A follower could count as admitted as soon as it follows. But the generation that it follows may still be queued, so two racing resumes would pass `max_streams`. It needs an admission message or a new token.

**Cost.** A delegated stream counts twice for up to 1 s, which can delay another request of its key by as much.

**Tests.** `tests/faults/test_delegated_admission.py`: 13 of its 14 cases fail without this fix and those of [the stop string](stop-string-after-delegation.md),
[the abandoned prompt](abandoned-delegated-prompt.md) and [the drain](drain-cuts-last-tokens.md). The testers' four scripts hold, with 16 trials of the first.
