# An abandoned prefill outlasted the seeds' leak check

**Found by** band seeds 12 to 999 at 9592d69. Seeds 677 and 883 failed, and the other 986 passed. 60 s after the last client had left, 883 still computed a prompt, and 677 held one worker's run.

**Causes.**

- Since [the fix of bug 204](204-prefill-across-disconnects.md), the generation of a client that had reconnected continued until its next token, for up to 300 s. It kept its seat against requests that waited for one.
- In 677 the prefill ended after 40 s, while a worker was cut off for 9 s. Its `CloseRun` was lost, and only the lease of 30 s ended that run.

**Why a shorter timeout alone fails.** A gateway retries for 300 s, and in an outage a station cannot tell it from a client that has left. A stop keeps only the positions that have finished every layer.
On simulated boards of 0.7 GFLOPS the first of those takes 25 to 30 s for a prompt of 48 tokens, and 35 to 40 s for one of 120. With the prompt's log probabilities, or with `prefix_cache_s=0`, a stop keeps nothing.
So for every fixed timeout there is a prompt that never finishes.

The review of bug 204's limits found two such cases in the old code, both shown in the simulator only:

- A prefill that keeps nothing and needs over 300 s, with longer outages.
- A key at `max_streams` whose [other request](abandoned-prefill-blocks-key.md) stops the prefill 2 s into each outage.

**Fix.**

- After a disconnect the prefill of a reconnected client continues for 40 s, or for 2 s if any request has waited 1 s for capacity (`CapacityShortage`). A rebuild [gets 12 s](max-streams-rebuild-livelock.md) for those 2.
- A timeout that stops a generation doubles for that stream, without a bound, and every station learns that (`IdleTimeouts`). Only a client that returns gets the longer one.
- A satellite reports a run that has been idle for 12 s (`RunIdle`), and the station repeats the `CloseRun`. The rows stay cached, as at the end of a lease.

A [refused client's rebuild](201-resume-deadline.md) keeps its 300 s, and does not yield to a shortage: after a mass failure, resumes would stop each other's rebuilds.

**Not chosen.** Workers could keep the activations of a stopped job. Those are outside the KV budget, and the next job would need the same workers.
A timeout of 25 s would fit the leak check even with a whole lease, but is shorter than the time to fill a slow pipeline.

**Tests.** These fail without the fix:

| Part | Tests |
| --- | --- |
| The 40 s | `test_abandoned_prefill_ends_within_the_leak_check_of_the_seeds`, and `test_prefill_of_a_reconnected_client_stops_at_its_token_or_its_timeout`, which used to expect 300 s |
| The shortage | `test_only_an_abandoned_prefill_yields_to_a_request_that_lacks_capacity`, `test_capacity_shortage_stops_a_rebuild_unless_its_client_was_refused` |
| The doubling | `test_returning_client_finishes_a_prefill_that_each_stop_discards`, `test_prompt_logprobs_finish_although_each_outage_yields_to_the_same_key` |
| The lost close | `test_runs_whose_close_is_lost_end_before_their_lease` |

**Reruns.** Band seeds 677 and 883 pass. On real processes, `gateway_never_finishes_prefill_on_bands` got status 200 after 28 s and 3 connections, and the longest wait in `resume_after_lost_holders` was 8.1 s.

**Cost.** A client whose outages exceed 40 s, or 2 s in a full cluster, can need more connections than before, one per doubling, and a gateway's `--retry-timeout` can end first.
A key's new request can be refused once or more if its abandoned stream was stopped that way before. A run that is cut off until its lease ends still lasts 35 s after its last message.
