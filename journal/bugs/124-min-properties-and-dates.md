# Bug 124: minProperties and dates were not enforced

**Found by** the independent streams test. A reply met `minProperties: 2` by repeating one key, and a `date` was 2023-02-29.

**Cause.** llguidance counts pairs and not distinct keys, and its patterns allow 29 February in every year. They also allow second 60 in every minute, and a host name of any length.

**Fix.** Only keys that a schema does not list can repeat, so `minProperties` is refused if it may need two of them. `date`, `date-time`, `time` and `hostname` get a second constraint through `allOf`.
Refusing those formats would have broken many ordinary schemas.

**Tests.** Cases of `test_a_schema_that_cannot_be_enforced_is_refused` and `test_formats_and_large_numbers_allow_no_invalid_value`, which fail on 022d613.

**Rerun.** The reproduction script `schema_min_properties_not_enforced` exits 0, with a 400 and the date 2023-02-20.

**Cost.** No reply has a leap second. Each date takes about 150 bytes more of the schemas' 32 KiB.

**A hole in the first fix.** `date` and `date-time` still allowed the year 0000, which Python's `datetime` rejects. The pattern now excludes it, for 33 bytes more per date.
Two more cases of the second test failed before that change.
