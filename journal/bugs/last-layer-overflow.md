# Bands served a prompt for which `reference` reported an overflow

**Found** as a lead of the independent tests of 022d613, without a script.

**Symptom.** It reproduced in the simulator on 022d613, with a model in which one token overflows in the last layer's experts only. With that token inside
the prompt, `reference` and fixed lanes gave `numeric_overflow`, and bands gave tokens.

**Cause.** Later positions need only a position's KV row from the last layer. Bands compute no more than that, and the other two computed and checked the whole layer.

**Fix.** An output that nothing reads is no longer computed anywhere. The reference writes only the KV rows of those positions. Fixed lanes do the same, and
continue with a zero state, which cannot overflow. With the prompt's log probabilities every output is read, and an overflow is an error in all three.
No token or state digest changes, so `ARITHMETIC_VERSION` stays.

The alternative was to compute the whole last layer on bands. That spends board time only to refuse requests whose tokens are well defined.

**Cost.** Fixed lanes are still charged for the whole layer, as their forecast assumes. A zero state chooses the first experts, so on a lane with split
experts the last layer's prefill always goes to their hosts.

**Tests.** The two tests with `last_layer` in their names in `tests/faults/test_bad_values.py`, on both layouts. The four cases with an unused output fail on 022d613.
A first model, which scaled one gain of the layer's norm, did not overflow at all. The cases that expect an error showed that.
