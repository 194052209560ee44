# A long prompt ended streams that it could not use

**Found by** an independent tester, on real processes. On `small` with bands, one prompt of 6,900 tokens ended 5 of 12 short streams and was refused. At the `priority` tier it ended one stream every 0.5 s.

**Cause.** The prompt lacked KV memory on one pair in each ring. Its station ended the newest streams anywhere, and more in each round. A request could likewise end a stream whose slot was lost at a pole, and a delegated priority stream ended another instead of taking its own slot.

**Fix.** [The owner of the resource chooses the victims](../preemption.md). In both of the tester's cases the prompt is now admitted, and 2 streams end (measured, one run each).

The tester's second script allows only one, and so still fails. In a simulation of that cell every lane has two streams, which pin the same satellites, and the search finds no single victim that admits the prompt.
Dropping a lane's mirror and third member could admit it with none, and was not built.

**Tests.** `tests/station/test_preemption.py`, and the seeds of `tests/faults/test_tier_seeds.py`.
