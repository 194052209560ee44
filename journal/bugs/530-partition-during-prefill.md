# A partition during a prefill ends the prompt with `generation_stalled` (open)

**Found by** the independent tester of [another fix](long-copy-to-new-seat.md), with the fleet cut into halves that each have every ring and a station.

**Reproduced** in the simulator, on `small` with three prompts of 300 tokens. With the cut between planes 1 and 2 a second after their start, two got the error, after 9 and 18 s, and the third a token after 10 s.
With the cut 3 s before them, at two places, all six got their tokens, and so did prompts that followed. The error is explicit, and the stream stays resumable.

**Cause,** from the streams' timelines. The scheduler replaces the workers beyond the cut within 0.1 s. They still serve their own half, so it does not report them as lost.
`PrefillJob.replace_workers` therefore takes the change for a handover: the new workers wait for the rows and chunks of the old ones, which they cannot reach. The job restarts after 4.3 s,
from a source that still names those workers. That copy fails after 3.2 s more, and the progress timeout of 8.5 s ends the stream just after its third job has begun.

**Next.** A placement should name the earlier workers that are outside its pipeline's region, and the job should treat them as lost, which recomputes only their layers. No fix was tried.

**Test.** `test_prompts_outlast_a_partition_during_their_prefill` in `tests/faults/test_unusable_satellites.py` is an expected failure.
