# Key patterns and set operators were not enforced

**Found by** the independent test of our fix for patterns. A strict schema gave a key of three backslashes that its `patternProperties` excluded, and `^[^;&&||]{3}$` gave `";;;"`.

**Cause.** The earlier fix narrowed only `pattern`. And llguidance reads `&&`, `--` and `~~` in a class as Rust's set operators, which JSON Schema's dialect does not have.

**Fix.** Key patterns are narrowed too. A class with one of those pairs is refused. I did not escape them, because `--` can also end a range, and a wrong guess would be another silent error.

**Tests.** `test_key_pattern_excludes_a_backslash` and `test_class_with_a_set_operator_is_refused` fail without the fix.

The reproduction script now exits 0.

## Three more ways around a pattern

The first was left open by the fix above. I found the others while I probed it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `([^"]\|\x00)` allowed a quote | llguidance's regex library merges alternatives into one byte set, and quotes a set that has all control characters with a shortcut that includes `\"` and `\\`. The alternative put back the NUL that we remove | A pattern with a `\|` also loses its literal NULs, in every spelling |
| `[^"[a]]` allowed a quote, and `[^"[]` got a 400 | A `[` inside a class opens a nested class in Rust's dialect, and we narrowed only the inner one | That bracket is escaped |
| `{"\u0061": 2}` was allowed although `properties` required `a` to be 1. So was a key with NUL, which a narrowed key pattern no longer covered | An unlisted key is any JSON string that is not spelled like a listed one, and may have any `\u` escape | A schema with an object that has listed and unlisted keys allows no `\u` escape, so each key has one spelling |

**Tests.** In `tests/model/test_grammar.py`, 21 cases of `test_alternative_with_nul_allows_no_excluded_quote`, `test_pattern_has_no_nested_classes_and_keeps_its_literals` and
`test_escaped_key_does_not_evade_its_schema` failed before the fix.

**Cost.** A pattern with a `|` that requires NUL gets a 400. llguidance has one setting for all escapes of a schema, so the values of such an open object lose the control characters without a short escape, such as ESC.
A `const` that requires one then lost it, which is [a bug of its own](control-character-omitted.md). Other characters could never be escaped in values.

## The dialect, references and functions that are not strict

The independent test of the API found the escaped key too, on a real cluster, and these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `^.$` gave a carriage return, `\S` allowed U+FEFF, and `\s` U+0085 | Rust's classes differ from those of ECMA-262 | The three are rewritten |
| A date behind `$ref: "#/components/enum"` was not narrowed | The walk took that name for the keyword | A reference to a value that the walk does not treat as a schema is refused |
| A function that is not strict got a 400 for a lookahead | llguidance's `lenient` does not cover regex errors | We detect lookarounds and backreferences, and omit that keyword alone |
| So it did for a bound of 1.8e308 | llguidance cannot print that range | Such a bound is narrowed to 2^63, in strict schemas too |

14 cases of `test_dot_and_whitespace_have_the_meaning_of_ecma_262`, `test_reference_cannot_reach_a_schema_that_is_not_narrowed` and `test_function_that_is_not_strict_ignores_only_an_unenforceable_keyword` failed before.

**Cost and limits.** Each rewritten item adds about 20 bytes toward the limit of 32 KiB. Overlapping `patternProperties` still get a 400 without `strict`: only the compilation finds them, and a fallback
would have to drop enforceable keywords too. 022d613 refuses the same schemas, except those that overlap only in ECMA-262, such as `^\s$` and `^\ufeff$`.

**Rerun.** `clients-non-strict-pattern-refused` exits 0. `clients-escaped-key-bypasses-schema` now fails in its set-up, because its biases repeat one key until `max_tokens`. With those biases a real cluster wrote no `\u`
in a key, no carriage return for `^.$`, and no quote for `([^"]|\x00)`.

## Two more aliases

**Found by** the independent test of the clients. With `required: ["a"]` and `minProperties: 2`, a reply could repeat that key as `"\u0061"`.
In a closed object, `"\u000a"` matched a key pattern and evaded the schema of the property `"\n"`.

**Cause.** The guard against aliases applied only to open objects with `properties` or `patternProperties`.

**Fix.** It also applies to `required` beside `minProperties`, and to named keys beside key patterns. Such schemas produce no `\u` escapes.

**Test.** Both cases of `test_escape_does_not_disguise_a_named_key` fail without the fix. **Rerun:** the tester's script passes on a real cluster.

**That fix was incomplete**, as the test of it found. A schema with a control character keeps its escapes, so `"\u001F"` still reached a key pattern beside the property `"\u001f"`. That combination now gets a 400.
And closing an object made its `required` keys unsatisfiable, a regression. They are now listed first.
`test_key_pattern_beside_a_named_key_and_a_control_character_is_refused` and `test_closed_object_keeps_a_key_that_only_required_names` fail without this.
