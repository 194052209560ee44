# Key patterns and set operators were not enforced

**Found by** the independent test of our fix for patterns. A strict schema gave a key of three backslashes that its `patternProperties` excluded, and `^[^;&&||]{3}$` gave `";;;"`.

**Cause.** The earlier fix narrowed only `pattern`. And llguidance reads `&&`, `--` and `~~` in a class as Rust's set operators, which JSON Schema's dialect does not have.

**Fix.** Key patterns are narrowed too. A class with one of those pairs is refused. I did not escape them, because `--` can also end a range, and a wrong guess would be another silent error.

**Tests.** `test_key_pattern_excludes_a_backslash` and `test_class_with_a_set_operator_is_refused` fail without the fix.

**Still open.** `([^"]|\x00)` allows a quote, since the alternative puts back the NUL that we remove. `test_alternative_with_nul_allows_no_excluded_quote` is an expected failure.

The reproduction script now exits 0.
