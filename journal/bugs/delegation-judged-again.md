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
| `WITHIN_LIMITS` | The first station's queue has passed it | The conditions of `flex`, and the delegated streams' part of `max_streams` |
| `COMPLETE` | A generation has had capacity | Also `max_streams`, the congestion window, the prompt backlog and a drain's refusal. It is first in the queue |

Between two generations, the stream's station counts it against `max_streams` and reports that to the others. A drained station starts to follow nothing, but continues until its grace period ends.

**Failed attempt.** A hold of a fixed second covered a store round trip of 50 ms, but not one of 700 ms. The stream now renews the hold until the next generation is admitted.
The first version of that renewed it only at the station that had lost its link, and missed the time in which a stream returns from its delegate.

**Not chosen.** A follower could count as admitted as soon as it follows. But the generation that it follows may still be queued, so two racing resumes would pass `max_streams`. It needs an admission message or a new token.

**Cost.** A delegated stream counts twice for up to 1 s, which can delay another request of its key by as much.

**Tests.** `tests/faults/test_delegated_admission.py`: 13 of its 14 cases fail without this fix and those of [the stop string](stop-string-after-delegation.md),
[the abandoned prompt](abandoned-delegated-prompt.md) and [the drain](drain-cuts-last-tokens.md). The testers' four scripts hold, with 16 trials of the first.

## What the fix broke

| Found by | What happened | Cause | Fix and test |
| --- | --- | --- | --- |
| The tester of the fix | Of 28 admitted prompts at a station that lost its links, 10 ended with `generation_stalled`. 7519c25f finished all | They ranked as resumes, so the recovery limit gave workers to 16 | The limit counts only streams with a token. `test_delegated_prompts_do_not_wait_for_the_recovery_limit` |
| The same | A preempted stream continued at a following station, beyond `max_streams`, in 7 of 16 attempts | The follower read the last token of the refused generation, and took it for an admission | A token counts only while its generator has a claim. `test_follower_of_a_preempted_generation_is_admitted_again` |
| The same | A delegated request ended its key's `flex` stream although `max_streams` had room, in 16 of 20 requests | It counted at both stations | The delegate omits delegated streams from that count. `test_delegated_request_within_max_streams_ends_no_flex_stream` |
| An existing test | Two stations without a link both passed on a key's last slot | The delegate no longer checked `max_streams` | It checks a new request against the running generations, without the delegated streams |
