# Link failures that cut off a prefill worker stalled its prompt

**Found by** a developer, who looked for the cause of [bug 303](303-long-runs.md) in the simulator. A script printed the state of every prompt that made no progress for 4.5 s.
On `lumara`, `chat` with 400 sessions and a ramp of 30 s had three such prompts in 90 s. Short replies with 10% of the links down showed one more kind.

**Background.** Idle boards are mostly near the poles, where a satellite has two links. So ordinary link failures often cut off a worker for a snapshot of 10 s. With one pipeline, it has the only copy of its layer's rows.

**Causes.** Repeated work is [not progress](203-repeated-prefill.md), so each of these used up some or all of the 8.5 s.

- A worker that was lost just before or after the last layer finished was not replaced. The lane could not copy its layer, and a new job computed all 32 layers again. That stalls every prompt whose prefill takes over 8.5 s,
  which is about the main job's median. It needs a loss in a window of about a second, so it is rare.
- A worker recorded a layer as finished only if it reported that layer, and most layers do not report. If it was then replaced and its replacement lost, nothing was left to compute, and the job waited 5 s for a report.
- The operations that rebuild a lost layer yielded to other prompts like any others, although the prompt shows no progress until they end.

**Fix.** Until the lane has all rows, the loss of a layer's workers returns the stream to its open job, which computes that layer alone. The scheduler keeps reviewing the workers of an open job for that.
A lost layer no longer delays a stream whose lane has the rows. A worker records every layer that it finishes, and a lost layer's operations do not yield.

**Not chosen.** Counting a rebuild as progress, which would weaken the promise that repeated work ends in an error. Avoiding polar workers, which are most of the idle boards.

**Tests.** `tests/faults/test_lost_workers.py` has one for each cause. Without the fix, two end with `generation_stalled`, and the third has a restart.

**Rerun,** simulated on `lumara`, with 200 sessions, replies of 3 tokens and 10% of the links down. Before the fix, 50 s had two prompts without progress for over 4.5 s, and one restart.
After it, two runs of 60 s had no restart, and no gap of 3 s. The samples are small, and the main job itself was not rerun to its end.

**Wrong guess.** I expected the rebuild of one layer to be the usual stall. Once the last layer has finished, the lane copies the rebuilt rows as they appear, and those copies are progress.

**Cost.** The scheduler reviews a job's workers for about a second longer. A rebuild delays the other prompts on its board by up to 2.5 s per operation. Neither was measured.

**Still so.** If one layer's rebuild takes over 8.5 s while nothing else advances, the stream gets the retryable error. On `lumara` that needs the loss of that layer's workers in all pipelines of a long prompt, or a new worker without free time.
[Further causes](303-lost-work.md) were found later, and made a rebuild about 2.4 times shorter (calculated).
