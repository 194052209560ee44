# A grammar changed values that its schema allows

**Found by** two independent testers. Under `exclusiveMinimum: 0`, 0.50 became 0.501. `3e-4` became 3 under any bound, `1.0` became 1.5 under `enum: [1.0, 1.5]`, and `"src\/main"` got a newline.

**Cause.** llguidance's `%json` has fewer spellings than JSON. A mask rejects a character only after the model has committed to what precedes it, and the next most probable character then makes another value.
The same happened after any valid number whose next token was forbidden, as with `5.0` for an integer, or `0.5}` before a required key.

**Fix.** Numbers, and strings without a pattern or a format, have their own terminals, so every object, array and union is now a rule. `FALLBACK_TOKEN` follows each number: if the model's own choice is forbidden there, the number ends.
All of this is in the grammar's text, so a saved stream keeps its masks. Bounds are exact up to 2^64. An exclusive one becomes the next float64, because 0.99999999999999999 parses as 1.

| Tried | Result |
| --- | --- |
| A range as an intersection of conditions, with a complement for the upper bound | Short code, but all four seeds of the property test ran out of the lexer's fuel |
| Ranges digit by digit, with no intersection (chosen) | No failure without `multipleOf` |
| llguidance's `multipleOf`, followed by zeros | It rejects 0.5 as a multiple of 0.25, and wants 0.50. Each count of decimal places now has its own step |
| The same for each exponent | 20 of 60 seeds failed, on fuel or on that flaw. Mantissas of three digits are enumerated instead |
| A point in an integer, as in `5.0` and `2.5e6` | Not built. Typed decoders such as Go's reject `5.0`, and a model that means 3.7 would be led to `3.7e1` |
| `\/` as an alias in the matcher | Not built. It would cover patterns, but needs a rollback by one byte and knowledge of where a string is |

llguidance also refused a `multipleOf` of 0.07 or 0.0003, because it multiplies a float by ten until that is an integer. A neighboring float is passed instead.

**Checks.** The property test draws all numeric keywords in seven containers. With Granite's vocabulary, 683 further schemas had no wrong verdict.
5,000 random schemas of all types, strict and not, were compared with 7519c25f and with `jsonschema` on 40 values each: no valid value was lost, and no invalid one allowed.
33 of the 10,000 grammars are newly accepted. 9 are newly refused, each for a subschema that contradicts itself. That comparison also found my mistakes with `maxLength: 0`, and with `format` beside a list of types.

Granite 3.1, decoded greedily by the reference, without the schema in its prompt:

| The prompt's value | Schema | 7519c25f | Now |
| --- | --- | --- | --- |
| -0.50 | -90 to 90 | -0.50234375 | -0.50 |
| 5e-5 | Above 0, up to 1 | 0.0005 | 5e-5 |
| 2.50 | Up to 2.5, in cents | 2.5 | 2.50 |
| 5.0 | An integer | 5 | 5 |
| Avogadro's number | At least 0 | 6.0221407612715254 | 6.02214076. The grammar allows `e23` there, but the model chose a forbidden token |
| 85 percent | 0 to 1 | 0.85 | 0.85 |
| 8, which is invalid | 0 to 5 | 0.8 | 8.0000000000000012e-05 |
| 1.5, which is invalid | 0 to 1 | 1.0 | 1.5254901960784313e-05 |

The last two are valid but worse than before. A mask cannot tell the 8 of an invalid 8 from that of a valid 8e-5, and I chose to keep valid values.

**Cost** (CPU in one process, single runs with Granite's vocabulary). A mask takes 0.06 to 0.10 ms, as before. 100 different fractional ranges compile in 0.11 s instead of 0.03 s, and 300 exceed the limit of 0.25 s, which they met before.
128 small functions compile in about 0.15 s instead of 0.11 s. In a range such as 0 to 1, any first digit is now possible, because it can start `5e-5`. A model that means a value outside the range is then led to an exponent.

**Open.** `2.5e6` for an integer becomes 2, and a string with a `pattern` has no `\/`. Both have a test that is expected to fail. `1e6` for an integer needs a range that includes 1.
A `multipleOf` of five or more significant digits within bounds, such as 65,536, can exceed the lexer's limits, as it did before. A tenfold fuel per mask fixed 86,400.

**Tests.** `tests/model/test_grammar_numbers.py` and `test_strings_can_have_the_escapes_of_common_encoders`. **Rerun:** both testers' scripts exit 0.
