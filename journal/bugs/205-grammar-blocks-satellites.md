# Bug 205: one schema blocked satellites

**Found by** the independent core test. An accepted schema with 450 recursive alternatives took 0.5 s per token. The satellites of its head relayed nothing
meanwhile, were reported as silent, and other keys' streams ended.

**Cause.** Masks, and the matching of all earlier tokens in a new run, ran without a limit on the satellite's event loop.

**Fix.** A real satellite gives each constrained run a [child process](100-schema-hangs-station.md), and requests a mask as soon as it knows the
previous token. If the mask is not ready with the logits, the pass frees the board, and a timer chooses the token later. Keeping the pass would not do, because a band
serves only the first pass of its queue. Members whose masks arrive at different times are handled like any late member. A mask may take 1 s of CPU, plus 0.2 ms per earlier
token, and a child with a slow mask continues at niceness 19. The simulator keeps the matcher in its own process, so a seed still gives one result.

**Tests.** `test_late_masks_change_no_token_and_delay_no_other_stream` delays either or both members by 0.4 s on both layouts. The other streams' longest gap was
0.17 s on bands, where the usual one is 0.11 s, and 0.09 s on fixed lanes, where it is 0.08 s (simulated). `tests/model/test_grammar_process.py` checks the limit, and
`tests/api/test_real_cluster.py` that real satellites start and end the children.

**Rerun.** The reproduction script `grammar_mask_blocks_satellites` exits 0. The other key had no error and a longest gap of 0.8 s. The slow stream got 30 tokens, and its
resume got `grammar_failed` after 1.7 s.

**Cost.** Each satellite that computes a constrained run's head forks once, which blocks it for about 12 ms, and the child has about 6 MB of private memory. Both were measured
outside a cluster, and nothing was measured at full size. The limit is CPU time, so whether a grammar near it fails depends on the host.
The tokens never depend on it. `orbitmesh reference` has no limit after the first mask.

## A slow schema could not be resumed

A new child had to match all earlier tokens within little more than one mask's limit, so the stream got `grammar_failed` for good. Each earlier token now has the limit that it had when it was generated.

That alone passed the unit test, and failed on a real cluster: after 80 tokens of the schema above, the replay took longer than a run may wait. Each restart killed the child and began again, and 10 resumes in 90 s got no token.
So a satellite's `GrammarPool` keeps a child whose run ends during a slow replay, and gives it to the next run with that grammar and prefix. The matcher also keeps its state at the replay's end,
because a member that has chosen the next token would otherwise start again from the first.

Not chosen: reporting the replay as progress, which needs a new message and longer timeouts in both layouts.

**Tests.** The resumed case of `test_slow_grammar_within_the_cpu_limit_gets_its_masks`, and `test_slow_replay_outlives_its_run_and_serves_only_its_prefix`. A test that required `grammar_failed` for a long replay
now requires it for one slow token.

**Rerun.** `small` on two cores, with 80 tokens and then a kill of all satellites. On bands, the second resume had tokens, after 11 s in all. On fixed lanes that took about 85 s, because each `generation_stalled` moved the
stream to another lane, which began a replay of its own.

**Cost.** A satellite keeps up to 4 children without a run. Each finishes its replay, at most the CPU time that the reply has had, and exits after 300 s without a request. A fifth evicts the oldest.
