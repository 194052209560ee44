# One lost member stalled a long context for 20 s, although its replica was complete

**Found by** an independent tester of 7519c25f, on real processes, with a prompt of 6,800 tokens. The loss of the whole ring cost less.

**Cause.** A context that fills the KV memory has no mirror, so its pair cannot slide. The station used the replica only if rows were missing everywhere. The surviving member had them all, so the stream waited for a copy of 1.8 GB.

**Fix.** A stream that has decoded fails over whenever a member's missing rows would take over 2 s to copy. The surviving holders stay in the source, so a lagging replica takes its missing rows from them.

**Not chosen.** The same rule for every resume would be quicker, but a stream on its replica has no slot. In a full cell, preempted streams would return past admission.

**Result.** The tester's script has a gap of 1.9 s and no error.

**Test.** `test_stream_with_a_long_context_fails_over_when_its_pair_cannot_slide`.
