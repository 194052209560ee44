# Bug 114: a schema's large integers came back rounded

**Found by** the independent inputs test. An `enum` with 1234567890123456789 gave 1234567890123456768.

**Cause.** llguidance converts numbers to float64. Experiments showed the same for bounds (`exclusiveMinimum: 2^53` allowed 2^53) and for a `const` of 123456789.12345679, which did not allow itself.

**Fix.** `model/exact_schema.py` refuses a number in `enum` or `const` that could be rounded, and a function that is not `strict` loses that keyword. Bounds from 2^53 move inward by two float64 steps, and are not
refused, because generated schemas often have the maximum of an int64.

**Tests.** Cases of `test_a_schema_that_cannot_be_enforced_is_refused` and `test_formats_and_large_numbers_allow_no_invalid_value`, which fail on 022d613.

**Rerun.** The reproduction script `json_schema_large_integer_rounded` exits 0 with two 400s.

**Cost.** Such identifiers must be strings. The rule for floats is conservative, and refuses most with 17 digits.
