# Bug 311: admission counts neither host CPU nor link time (partly fixed)

**Found** in the project's own runs: Granite on 2 cores ([real-model](../real-model.md#timeouts)), and bands at 10 Mbit/s ([band-faults](../band-faults.md#what-remains)).
The tests are in `tests/faults/test_admission_limits.py`, simulated with 4 layers.

## Prefill on bands with slow links (fixed)

**Symptom.** With six prompts of 10 to 400 tokens, some admitted ones got `generation_stalled`: one at 2 and at 3 Mbit/s, five at 1 Mbit/s, and with 32 layers two at 10 and at 20 Mbit/s.

**Cause.** It was not admission, as first guessed. A worker sent its chunks as fast as its board computed them, and a link's queue is first in, first out. A prompt of 400 tokens
is 13 s of a link at 2 Mbit/s (calculated), and a later prompt's first chunk has 8.5 s to show progress.

**Fix.** A worker's operation lasts at least as long as its output needs at 40% of the link's rate, the rule that fixed lanes use for their rows. Chunks then wait on the board,
where prompts take turns. At 1 Gbit/s the bundled boards with bands are slower than that limit (calculated).

**Not chosen.** Refusing bands on such links would break the loads that they do serve.

**Test.** `test_bands_on_slow_links_stall_no_admitted_stream` at 2 and 3 Mbit/s. Both cases failed before the fix. With 32 layers, all six simulated streams finish at 10 and 20 Mbit/s.

**Rerun** on real processes, for 52 s of `small` with bands at 10 Mbit/s. On 022d613 the prompt of 100 tokens got `generation_stalled`, and that of 30 had no token. With the fix there was no
error, and the latter had its first token after 19 s. The three longest prompts were still in prefill. At 20 Mbit/s neither version had an error.

**Cost.** On such links some prompts take longer. The first tokens of the two shortest came after 12 and 14 s instead of 9 and 12 s.

## Hosts short of CPU (fixed)

With every satellite 0.1 s late, a burst of 12 prompts of 1,200 tokens was admitted, and later ended with `overloaded`. The first guess was that admission needs an estimate of the host's time per position.
It does not: both layouts now stretch prefill on a late host, so a prompt that makes progress [need not be shed](301-collapse.md). `test_congested_hosts_end_no_admitted_stream_of_a_burst` was the expected failure.
Granite on 2 cores was not rerun.

## Decoding on bands with very slow links (fixed)

**Symptom.** At 1 Mbit/s, runs restarted often while they decoded, and admitted streams got a retryable `generation_stalled`. The first guess, the mirrors, was wrong. There were four causes.

| Cause | Fix |
| --- | --- |
| A token took 1.6 s, and its forecast was 0.36 s. The forecast had a share's delay, but not the time for which both copies of all shares occupy the link | A layer takes at least that time. The choice of a shape is unchanged, so that an upgrade keeps every plan |
| Decoding then left no idle time for a copy of rows, whose requests time out after 1 s | A band seats only as many streams as send one layer each in 0.67 s, and none if a token needs 8 s |
| One chunk of a long prompt took so long that it showed no progress in time | A chunk is paced at 1 s at most |
| A copy's progress was the sum of a ring's rows. When the lane slid and a mirror was replaced, the sum fell, and the members' new rows did not count. That can happen at any rate | The sum of the n fullest holders counts too, for each n |

**Measured** in the simulator, with 24 short prompts on 4 bands of 4 layers. At 1 Mbit/s, 1 stream per band had no error, and 2 had three. At 2 Mbit/s, 4 had none, and no limit had two.
A limit by a whole token's link time would have refused 20 of the 24 streams that 32 layers serve at 10 Mbit/s.

**Cost.** The limit is cautious: at 3 Mbit/s it is 5 per band, and 6 had no error. On `lumara` and `lumara-4x` it is about 1,700, and a layer's link time is 0.6 ms of at least 9 ms (calculated).

**Tests.** `test_band_on_slow_links_restarts_no_pass`, `test_bands_refuse_the_streams_that_their_links_cannot_carry`, `test_bands_do_not_start_if_a_token_needs_more_link_time_than_the_gap_timeout`
and `test_copy_to_the_members_is_progress_after_a_mirror_is_replaced` fail without the fixes.

## A copy that is slower than its lane slides (open)

At 1 Mbit/s or less, the rows of 400 tokens need 100 s or more to reach a holder, and near a pole the lane slides about every 90 s. Each new member repeats the copy, which is no progress, so even a lone stream can get
`generation_stalled`. In the simulator it finished after 2 resumes at 1 Mbit/s, and after 5 at 0.5 Mbit/s. Refusing such prompts would also refuse those that finish today.
Starting on the holders that have the rows needs a scheduler that knows them before the first pass, which would change every band's seating.
`test_bands_on_slow_links_stall_no_admitted_stream` at 0.5 Mbit/s is a strict expected failure.

## A token that needs most of the gap timeout (open)

**Found by** the independent test of the stream limit, with the 32-layer stand-in on `small`.

At 1 Mbit/s, an idle cluster refused its only request with "Every lane is at capacity". The documented limit of 1 held only for the tests' 4 layers: 32 need over 8 s of link time per token, so the refusal is right.
A first fix made it immediate and named the link rate, but `/health` stayed 200. Such a cluster can never serve, so `up` and `simulate` now exit with that cause, and the stations' check is gone.

At 2 Mbit/s, a token needs 5.8 s alone, and 4 of 12 admitted streams got `generation_stalled`. The limit leaves no margin for other streams' tokens, prefills and copies.
A lower limit does not suffice, because 1 of only 4 streams on 4 bands stalls in the simulator. Refusing every request at that rate would also refuse the 8 that finished, so it was not built.
`test_bands_stall_no_stream_whose_token_needs_most_of_the_gap_timeout` is a strict expected failure.

## A second attempt at both open cases

Simulated, once each, with the two tests' scenarios. Their timelines show a cause that both descriptions above omit: a copy gives up after three timeouts of 1 s, whatever the link's rate.
At 0.25 to 0.5 Mbit/s one row takes 0.26 to 0.52 s per hop. The station then takes the rows for lost and repeats the prefill, which is no progress. That is each test's first error.

| Change | Six prompts at 0.5 Mbit/s | Four streams at 0.25 Mbit/s |
| --- | --- | --- |
| None | A prompt of 100 tokens stalls after 146 s | A prompt stalls before its first pass |
| A copy's timeout is at least the link time of its window | No error in 400 s, but the prompt of 400 tokens is still copying | Every copy ends. A first pass on three members exceeds 8.5 s |
| Pairs only | Not run | 3 of 4 stall |
| Both | Not run | 2 of 4 stall. A token takes 6.4 s, and each stall follows a slide |

A lone prompt of 400 tokens at 0.5 Mbit/s stalled in its copy after 800 s. With the longer timeout it had its first token after 700 s, and then stalled.
The longer timeout passes neither test, and changes nothing above 1.6 Mbit/s (calculated), where the stand-in starts at all from 1.5, so it was not kept. What remains is a token that leaves no time for a slide.
