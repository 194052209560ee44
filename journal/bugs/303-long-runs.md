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

## With the standing pipelines

`chat` for 2,400 s at 61c5795 with seed 91, measured once on real processes. It had 23 cores, with other work on the remaining 9 and 0.2 cores of steal, and was **host-limited**, at a p99 lateness of 21 ms.
Its verdict passed, and promises 1 to 4 held for 1,389,603 tokens, at 589 tokens/s. None of its 6,530 requests after the warm-up was refused, and one connection got `generation_stalled`.

| The 300 s up to | 300 s | 600 | 900 | 1,200 | 1,500 | 1,800 | 2,100 | 2,400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First token p50 (s) | 3.3 | 4.3 | 4.8 | 6.2 | 5.3 | 5.7 | 4.8 | 5.0 |
| First token p99 (s) | 14 | 18 | 25 | 43 | 31 | 35 | 25 | 35 |
| ITL p99 (ms) | 579 | 631 | 636 | 702 | 759 | 937 | 682 | 639 |
| Mean prompt, with its history (tokens) | 143 | 275 | 334 | 342 | 315 | 336 | 308 | 322 |
| Requests before their first token, mean / most | 14 / 25 | 15 / 29 | 18 / 32 | 25 / 38 | 21 / 37 | 22 / 36 | 18 / 34 | 18 / 31 |
| Largest memory sample (GB) | 24.0 | 33.1 | 37.0 | 38.9 | 39.9 | 40.0 | 40.5 | 41.6 |
| `benchmarks.scheduler_model`, p50 / p99 (s, simulated) | 2.8 / 10 | 2.8 / 13 | 3.0 / 18 | 3.0 / 26 | 3.0 / 27 | 3.2 / 22 | 3.2 / 23 | 3.0 / 27 |

**Memory** was nearly level. The means of the five samples in each of the last five columns are 38.6, 39.0, 39.4, 39.7 and 40.1 GB, and single samples vary by 2 GB. I did not find out which processes have the remaining growth of 0.4 GB in 300 s.

**First tokens** took 5.1 / 33 s after 1,500 s, against an aim of 4.5 / 38. The model predicted the tail, and no refusal. It missed the median, because its copies take a fixed time. The medians after 1,500 s, in seconds:

| Cached tokens | Under 20 new ones | 20 to 50 | 50 to 150 | Over 400 |
| --- | --- | --- | --- | --- |
| Under 16 | 3.0 | 3.8 | 6.1 | 30 |
| 250 to 600 | 4.3 | 4.7 | 7.4 | 25 |
| 600 to 1,100 | 7.0 | 7.6 | 9.0 | 22 |
| Over 1,100 | 9.4 | 10.4 | 11.3 | |

- A next turn waits about 5 ms per cached row, for the copies to its pipeline and its lane. Without the 13% of requests that have 600 or more, the median is 4.7 s. f4c3cd49 and 25711cf3 shorten such copies, and have had no long run.
- A conversation that outgrows the workload's context drops its first turn, and so is computed again. Uncached prompts of over 400 tokens brought 17 positions per second from 100 to 300 s, and 64 from 800 to 1,300 s, which was the slowest period.
- Plain `chat` then comes close to the prompt limit. No request waited over 1.3 s for its slot, except in the pause below.

**A pause.** From 1,674.5 to 1,680.5 s hardly any token was delivered, and the store used no CPU. Two stations then restarted 37 streams within 30 ms, so they had been blocked too. The disk was shared with other work, and is the likely cause.
That gave the longest gap, of 4.9 s, and no error. Without those 30 s, the ITL after 1,500 s was 527 / 705 / 1,132 ms at p50 / p99 / p99.9.

**The error** ended a prompt of 1,729 uncached tokens after 54 s, near its end, with no restart before it. Its resume had a token after 11 s. No timeline was kept, so the cause is inferred.
In the two snapshots before its last progress, the link failures cut off three groups of two or three adjacent satellites. Only 7% of the run's snapshots have such a group (calculated from the seed).

A lost owner's rows come from the chunks that the stop before it has kept. If that stop is lost too, they are computed again, at 14 ms or more per position. That is no progress, and near a prompt's end no earlier layer shows any.
In the simulator, the loss of two consecutive layers then gives the same error without a restart, and the loss of one layer's two stops gives two restarts.

**Fix.** The lane already has nearly all those rows, because it copies them while the prompt runs. One of its holders now becomes an earlier owner of each lost layer. The new owner copies from it, and only the later positions are computed again.
The holder joins the job like a replaced worker, so its own loss is handled as such. `tests/bands/test_lost_layer_copy.py` has these cases. The long run was not repeated.

In 12 random cases, a prompt of 300 tokens on slow boards lost two to four consecutive stops, once or twice (simulated). Without the copy, it ended 6.6 to 29 s after the first loss, with a median of 18 s, four restarted prompts and one error.
With it, that took 6.2 to 21 s, with a median of 12 s, one restarted prompt and no error. No case was slower. Band seeds 0 to 35 pass.

**Still so.** If the lane lacks the rows too, as just after a change of the slot, such a prompt gets the retryable error.
