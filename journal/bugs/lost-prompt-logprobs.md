# One lost report of a prompt's log probabilities stalled the stream

**Found by** reading the code: no satellite sends `PromptLogprobs` again. The suspicion of missing values was wrong. The station withholds the first token until it has every value,
and after 5 s starts a run at the gap. In 12 simulated losses on both layouts, all values equaled the reference's.

**Symptom.** On fixed lanes, a prompt of 600 tokens with one early loss got a retryable `generation_stalled`. Its resume finished.

**Cause.** The new run filled the gap at once, and then repeated the later positions for over 8.5 s, which counted as no progress. On bands they already counted.

**Fix.** Reported positions count once for each start position of a run. A report that is lost every time gives the same start position, and so still ends in the error.

**Cost and limit.** A loss still costs 5 s and the prefill from the gap on. If one chunk takes over 3.5 s, as on bands with `board.gflops=0.7`, the retryable error precedes the new run's first report.

**Test.** Both cases on fixed lanes in `tests/station/test_lost_logprobs.py` fail without the fix. The loss was not reproduced on real processes, where links retransmit.
