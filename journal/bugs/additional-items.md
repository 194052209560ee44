# `additionalItems` disabled `prefixItems`

**Found by** the independent test of the clients, as a lead. With both keywords, the grammar allowed `[2]` although the prefix required 1.

**Cause.** llguidance takes `additionalItems` as the sign of an earlier draft, and then ignores `prefixItems`.

**Fix.** Beside `prefixItems`, `additionalItems` is omitted unless `items` is a list. No draft gives it an effect there.

**Test.** Two cases of `test_additional_items_does_not_disable_prefix_items` fail without the fix. **Rerun:** a real cluster wrote `[1]` despite a bias for `2`.

**A second lead, unchanged.** If a closed object's key patterns match only its listed keys, the grammar allows a comma after the last one, and then no key.
A real cluster ended that reply with `grammar_failed`, which is the documented error. No invalid JSON is accepted.
