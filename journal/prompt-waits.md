# Admitting a prompt by each pipeline's queue

**Problem.** With prompts of 1,150 tokens on `lumara`, [123 of 217 admitted ones waited over the limit of 60 s](bugs/626-long-prompts-wait.md). The prediction had three errors:

- It limited a prompt's *remaining* wait, so a long one could be overtaken for ever. Its deadline is 0.1 s per position away.
- It judged a prompt of 32 tokens instead of the one that had arrived.
- It divided all work by the speed of all pipelines, of any model and region. A prompt waits in one.

**The design.** Each model and connected region has its own backlog. A prompt needs a pipeline in which it waits at most 20 s, and in which no prompt of its key that it overtakes waits over 30 s in all, and [longer than it has run](bugs/long-prompt-refuses-short-ones.md).
The choice of the pipeline prices the same overrun. The pooled prediction remains for the offers, the prompt limit and short prompts.

The fluid model of `benchmarks/scheduler_model.py` ran that workload for 340 s, with pipelines 15% slower than the scheduler expects. A prompt's *excess* is its wait beyond its own time on an idle pipeline,
including up to 6 s before its admission. All figures are simulated, from 100 s on. In the first rows a refused session draws another prompt, which favors short ones.

| Limit in all, and for a new prompt (s) | Refused sessions | Seed | Prompts | Over 60 s | Excess p50 / longest (s) | Positions/s |
| --- | --- | --- | --- | --- | --- | --- |
| The earlier admission | Draw again | 0 | 146 | 83 | 66 / 121 | 736 |
| 40, 40 | Draw again | 0 | 87 | 24 | 57 / 95 | 719 |
| 40, 25 | Draw again | 0 | 222 | 8 | 39 / 78 | 741 |
| 30, 15 | Draw again | 0 | 347 | 0 | 25 / 59 | 632 |
| 35, 25 | Repeat | 0, 1 | 183, 196 | 4, 6 | 36 / 82, 38 / 87 | 701, 710 |
| 30, 25 | Repeat | 0 | 134 | 4 | 40 / 75 | 727 |
| The earlier admission | Repeat | 0, 1 | 138, 140 | 91, 81 | 69 / 135, 65 / 129 | 709, 725 |
| **30, 20** | Repeat | 0, 1, 2 | 241, 228, 237 | 2, 2, 2 | 31 / 68, 31 / 69, 30 / 67 | 682, 704, 711 |

In the same model, 400 s of `chat` have the same figures before and after, and no refusal.

- **Wrong guess: one limit is enough.** Long prompts filled every queue to it, no short one could overtake, and the admitted prompts had 1,980 tokens on average.
- **The remaining overruns** are mostly prompts whose pipeline lost half its boards to new lanes, or closed, after their admission. Letting a prompt leave a slow pipeline for a busy one changed nothing, and was removed.
  An order in which age outranks length would help, and would delay the main job's short prompts. It was not built.

**The cost** is more refusals in a burst of long prompts. On `small` with Lumara's boards, 14 prompts of 1,500 tokens each need 24 s. All were admitted, and the last had its token after 76 s.
With limits of 30 and 15 s, 4 were admitted, within 36 s (simulated with complete nodes).
