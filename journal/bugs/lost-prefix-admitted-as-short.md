# A prompt whose cached prefix was gone was admitted as a short one (fixed)

**Found by** a reviewer who read the code at 7519c25f. Tests then confirmed it in the simulator.

**Cause.** The index keeps a prefix whose band has switched its model, or whose holders have restarted. The scheduler admitted the prompt for its new tokens, and it then computed all of them.

**Fix.** A location on a band of another model is no source. If every holder of a ring has been reported as lost since the rows were announced, the prompt still tries them,
because a pause or a partition keeps the rows. It asks for admission with its whole length, and counts so until its job has finished a position.

**Not chosen.** Dropping such entries would recompute every conversation of a host that had only paused. A second admission after the failed copy would refuse a stream whose response has begun.

**Cost and remainder.** After a pause, those prompts are refused as readily as uncached ones. Evicted rows, and a restart that no scheduler saw or that preceded the station's own start, are still found only by the copy.

**Tests.** `test_prefix_whose_holders_were_lost_is_admitted_as_a_long_prompt` and `test_prefix_on_a_band_of_another_model_is_no_source` in `tests/bands/test_shared_prefix.py`.
