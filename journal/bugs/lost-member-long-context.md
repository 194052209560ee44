# One lost member stalled a long context for 20 s, although its replica was complete

**Found by** an independent tester of 7519c25f, on real processes, with a prompt of 6,800 tokens. The loss of the whole ring cost less.

**Cause.** A context that fills the KV memory has no mirror, so its pair cannot slide. The station used the replica only if rows were missing everywhere. The surviving member had them all, so the stream waited for a copy of 1.8 GB.

**Fix.** A running stream fails over whenever a member's missing rows would take over 2 s to copy. The surviving holders stay in the source, so a lagging replica takes its missing rows from them.

**Not chosen.** The same rule for the resume of a suspended stream would be quicker, but a stream on its replica has no slot. In a full cell, preempted streams would return past admission.

**What the first fix missed.** It applied only after a generation had decoded. The tester of the fix cut the station's links too, and the delegated stream waited 30 s. A generation that continues a running stream now fails over as well.

**Result.** The tester's script has a gap of 1.9 s and no error.

**Test.** `test_stream_with_a_long_context_fails_over_when_its_pair_cannot_slide`.
