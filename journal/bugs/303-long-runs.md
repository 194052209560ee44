# Bugs 303, 305 and 312: long runs of the main job (open)

**Found by** the independent full-size test. With no fault, 1,500 s of `chat` on 022d613 ended five streams with `generation_stalled`. Memory stayed at 30 to 33 GB from 1,140 s on.

**Two causes are fixed.**

- The workers of a long prompt's early layers finish and then have no traffic. After 30 s their lease closed the run, and the next plan made the first one start the prompt again.
  The station now repeats the plan every 10 s. `test_finished_layers_are_not_computed_again_while_a_later_one_is_slow` counts 30 chunks of the first layer on 022d613, for 25 needed.
- Chunks that were in flight when their run closed stayed on each satellite for good, up to 1,024. They now expire (`test_chunks_of_an_unknown_run_expire`).

I did not cap cached rows at a quarter of the KV memory, as the design review proposed. Our documents promise that cached rows stay unless the memory is needed.
The rows' bound is 33 GB of host memory (calculated: 1,056 satellites with 2,000 MB each, at 64 charged bytes per real one).

**Not shown.** No run of 2,400 s has been made with these fixes, nor one of skew, a surge, a rollout or no link failures at full size on bands.
And one of three runs of 240 s still had one `generation_stalled`, as did one of three on 022d613. Their histories were not kept. [Workers that link failures cut off](lost-prefill-workers.md) can cause that, and are now handled. They were not the only cause: at f77f24d, the run of 200 s at start time 2,000 again had one, and those at 0 and 1,000 had none.
[Eight further causes](303-lost-work.md) were found and fixed after that.
402 band seeds, with 4227 and 6380, and 250 lane seeds passed the stricter checkers at 38856f9.

**Later.** [Eight more causes](303-lost-work.md) are fixed. An attempt at the run of 2,400 s on 3bc7a26 is void, because other work took its cores: I had given that work the idle scheduling policy, which has no effect between the kernel's autogroups.
It did show [a cause of bug 302](302-worker-churn.md), and memory of 36 GB at 1,140 s, of which 27 were KV rows. [The surge](312-surge.md) has its own entry. A rollout under `chat` passed for 360 s, which is less than its first band needs.

**Reruns, and the fixes' cost.** `chat` for 360 s at start times 0, 1,000 and 2,000, alternating with 022d613 on one otherwise idle host. No token was wrong.

| | 022d613 | f3af8f4 |
| --- | --- | --- |
| Errors | 0, 0, 0 | 0, 1 (`generation_stalled`), 0 |
| p99 ITL | 564, 569, 565 ms | 856, 563, 575 ms |
| Tokens/s | 566, 563, 565 | 547, 565, 562 |
| First token p99 | 61, 64, 59 s | 70, 60, 65 s |
| CPU per token | 25.0, 25.9, 24.6 ms | 29.1, 25.5, 27.7 ms |
| Steal | 0.2, 0.4, 0.0 cores | 3.0, 0.0, 1.3 cores |

The one run of the fixes without steal shows no cost. But it had the error, so this bug is still open. Its history was not kept.
022d613 counts repeated work as progress, so the same event may only have cost it time.

At b1e3886, seeds 0 to 999 of each layout passed, and so did band seeds 4227 and 6380.

**A run of 2,400 s** on 0c0531a had one `generation_stalled`, from [a long copy that did not count as progress](long-copy-to-new-seat.md). Its log also led to [unreported link failures](link-down-at-contact-start.md), which starved prefill workers. Both are fixed.

That run had 26 cores, with other work on the remaining 6 and 1.6 cores of steal, and was host-limited. Promises 1 to 4 held for 1,267,513 tokens, at 539 tokens/s and a p99 ITL of 704 ms. The script **failed** it twice:

- 23 requests got `overloaded` between 2,232 and 2,248 s, and none at any other time. [The limit of the backlog](312-surge.md) has been raised since.
- Memory was 9.8% higher at 2,400 s than at 1,920 s, against a limit of 3%. The script compares two single samples, and the earlier one was a minimum. From 1,140 s on, the samples moved between 31.9 and 35.9 GB,
  with a mean of 33.3 GB up to 1,740 s and 33.8 GB after that. Cached rows stayed between 7.3 and 9.1 GB.

The run has not been repeated with the later fixes.
