# Bugs 303, 305 and 312: long runs of the main job (open)

**Found by** the independent full-size test. With no fault, 1,500 s of `chat` on 022d613 ended five streams with `generation_stalled`. Memory stayed at 30 to 33 GB from 1,140 s on.

**Two causes are fixed.**

- The workers of a long prompt's early layers finish and then have no traffic. After 30 s their lease closed the run, and the next plan made the first one start the prompt again.
  The station now repeats the plan every 10 s. `test_finished_layers_are_not_computed_again_while_a_later_one_is_slow` counts 30 chunks of the first layer on 022d613, for 25 needed.
- Chunks that were in flight when their run closed stayed on each satellite for good, up to 1,024. They now expire (`test_chunks_of_an_unknown_run_expire`).

I did not cap cached rows at a quarter of the KV memory, as the design review proposed. Our documents promise that cached rows stay unless the memory is needed.
The rows' bound is 33 GB of host memory (calculated: 1,056 satellites with 2,000 MB each, at 64 charged bytes per real one).

**Not shown.** No run of 2,400 s has been made with these fixes, nor one of skew, a surge, a rollout or no link failures at full size on bands.
And one of three runs of 240 s still had one `generation_stalled`, as did one of three on 022d613. Their histories were not kept. [Workers that link failures cut off](bug-lost-prefill-workers.md) can cause that, and are now handled. They were not the only cause: at f77f24d, the run of 200 s at start time 2,000 again had one, and those at 0 and 1,000 had none.
[Eight further causes](bug-303-lost-work.md) were found and fixed after that.
402 band seeds, with 4227 and 6380, and 250 lane seeds passed the stricter checkers at 38856f9.

**Later.** [Eight more causes](bug-303-lost-work.md) are fixed. An attempt at the run of 2,400 s on 3bc7a26 is void, because other work took its cores: I had given that work the idle scheduling policy, which has no effect between the kernel's autogroups.
It did show [a cause of bug 302](bug-302-worker-churn.md), and memory of 36 GB at 1,140 s, of which 27 were KV rows. [The surge](bug-312-surge.md) has its own entry. A rollout under `chat` passed for 360 s, which is less than its first band needs.
