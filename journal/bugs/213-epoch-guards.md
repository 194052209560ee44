# Bug 213: nothing tested the bands' epoch guards

**Found by** the independent review of the tests. It let a member use any plan of its band, and let the head join halves of different epochs.
All 78 related tests still passed.

**Cause.** A trace entry took its epoch from the route, so it repeated the request instead of recording what the satellite did.
And the seeds' epoch changes keep the weights where they are, so a mixed token has the same bits as a right one.

**Fix.** A pass's key, and with it each share's header and each trace entry, has the epoch of the plan that the member looked up.
The guards themselves were right.

**Tests.** `tests/bands/test_epoch_guards.py` forges the messages, because waiting for a real race between epochs would reach these branches only by chance.
A handoff names an epoch that the last ring lacks, and must be declined. A head's half from another epoch carries a wrong token or negated logits, and must be ignored.
I removed the two guards that the review named, and a third in the sampled head, and three tests failed. The fourth test removes the
lookup's guard itself and reads the trace: it had epochs {1, 2} before the fix, although only a plan of epoch 1 existed, and has {1} now.

**Cost.** None.
