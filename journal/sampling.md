# Exact sampling, log probabilities and grammars

## Problem

With default settings, common client libraries failed on `temperature`, `echo`, tools or `/v1/responses`. A sampled stream must still
equal the reference after any failover, and the next pass must start in orbit.

## Decisions

- **No generator state.** A token's noise is a hash of the seed, the position and its id, and weights are int64. Penalties and the
  grammar's mask follow from the token ids. Any satellite can therefore continue a stream.
- **Logits travel.** A best candidate per shard would do for a temperature alone, but `top_p` and log probabilities need the whole
  distribution, and so a second exchange. The members send their logits instead, and one sampler serves both layouts and the reference.
  On an idle lane this adds under 1.5 ms per token (simulated; `tests/satellite/test_sampled_streams.py` asserts it).
- **`top_p` without a sort.** If the winner is outside the nucleus, so is every lower rank, and the draw repeats among the higher ones.
- **A child process compiles each new schema first.** llguidance's limits let 1,500 `patternProperties` run for minutes, in a thread that
  cannot be interrupted.
- **Calls and events are derived from the saved tokens,** so a resume gives the same ids and numbers without further stored state.

## A wrong assumption

The API passed its tests against a scripted station, and the data plane passed its own. The first test of both on real processes
failed: on bands, `echo` with `logprobs` ended in `internal_error`, because prefill workers stop at the last layer's KV rows.
lm-eval had not shown it, since the scenario `granite` uses fixed lanes.

## Checks

Six option sets with 20,000 draws each fit the probabilities of `transformers` (chi-square, p above 0.001), and the same test rejects
those probabilities raised to the power 1.5. Log probabilities agree within 0.001. Both use the stand-in with 4 layers. All eight
libraries of `tests/clients/jobs.py` complete their jobs against Granite on real processes.

Full `chat` at temperature 0.7 and `top_p` 0.9, on real processes, had a p99 ITL of 592 ms against greedy's 578 at c3f41a6 (2.5% more), and 596 against 590 at
a7fb111 (1.2%). The sampling code is the same in both, and all four runs were host-limited. The median is 3 ms higher, and a token costs 3 to 4 ms more CPU.
