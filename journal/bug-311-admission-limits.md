# Bug 311: admission counts neither host CPU nor link time (partly fixed)

**Found** in the project's own runs: Granite on 2 cores ([real-model](real-model.md#timeouts)), and bands at 10 Mbit/s ([band-faults](band-faults.md#what-remains)).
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
It does not: both layouts now stretch prefill on a late host, so a prompt that makes progress [need not be shed](bug-301-collapse.md). `test_congested_hosts_end_no_admitted_stream_of_a_burst` was the expected failure.
Granite on 2 cores was not rerun.

## Decoding on bands with very slow links (open)

At 1 Mbit/s, runs restart often while they decode, and one of six streams gets a retryable `generation_stalled`. The cause is probably the mirrors: a token's rows need 0.5 s of a link, and its forecast is 0.36 s.
This was not traced. A fix needs link time in the scheduler's seats and in the forecast. The planner does not choose bands on such links.
`test_bands_on_slow_links_stall_no_admitted_stream` at 0.5 Mbit/s is a strict expected failure.
