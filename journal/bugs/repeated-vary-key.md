# `compare` accepted a repeated `--vary` key

**Found by** an independent test, as a lead. With `--vary a=1,2 --vary a=3`, both variants ran with 3, under names that had both values.

**Cause.** Each option became an axis of overrides, of which the last one applies.

**Fix.** A repeated key is a usage error, at no other cost. `test_repeated_variation_key_is_refused` failed without it.
