# Keys in any order

## Problem

llguidance's `%json` allows an object's keys only in the schema's order. The independent test of issue reports gave Granite 3.1 a function with an optional `unit` before a required
`city`. The model wrote `city` first. With `parallel_tool_calls: false`, `"unit"` was then forbidden, but any unlisted key was allowed, so the model wrote a misspelled one. A closed object would have
lost the argument. The same guard against aliases of keys also forbade `\u00f8` in every value of such an object.

## Options

| Option | Result |
| --- | --- |
| Close every object | Not built. The argument is lost instead of misspelled |
| Put required keys first | Not built. Two optional keys can still be swapped |
| Optional keys as `patternProperties` | Not built. They can repeat, and cannot precede a required key |
| A union of all permutations | 720 objects for 6 keys (calculated) |
| Parametric Lark rules, with one bit per written key | **Chosen.** Linear in the number of keys |
| Save the schema, and create the rules on the satellite | Not built. It keeps the grammar small, but every later release would have to create the same rules for a saved stream |

`model/grammar/schema_rules.py` writes rules for objects, arrays, unions, intersections and local references, and leaves all other values to `%json`.

- **A reply's required keys keep their order.** Programs put a `reasoning` key before an `answer` on purpose, and a model that has not seen the schema learns the keys only from the mask. Arguments have no order.
- **Unlisted keys follow the required ones.** Otherwise a model that prefers another name never has to write the required key.
- **An unknown keyword in a strict schema adds the whole `%json` as a second alternative.** It allows no further value, and llguidance refuses what it refused before, such as an overlapping `oneOf`.
- **What the rules cannot express stays one `%json`,** in the schema's order: key patterns, counts of keys, tuples, anchors, and rules above 96 KiB. No such schema is refused for that reason.

## Checks

A differential fuzzer compared the rules, the single `%json` and the `jsonschema` package on random schemas of depth 3. In 5,749 schemas and 344,940 values, the rules accepted no invalid value,
and refused none that `%json` accepted.

My first version refused 156 of 3,480 schemas that `%json` compiled: llguidance drops an optional part that allows no value, but only within one `%json`. Contradictions among `type`, `const` and `enum`
now select the single `%json`, which leaves 7 of 2,432, such as `minItems: 1` with `items: false`. They get a 400.

A nested grammar does not ignore whitespace after its last lexeme, which a test with an indented call showed.

## Cost

Measured in one process with Granite's vocabulary, one run each, in CPU time. Before is 6d5362c.

| Functions × keys | Grammar, bytes | Creation, ms | Compilation and first mask, ms | Mask, ms |
| --- | --- | --- | --- | --- |
| 1 × 3 | 811 → 1,874 | 0.5 → 1.3 | 2.7 → 4.2 | 0.08 → 0.11 |
| 20 × 5 | 8,140 → 13,623 | 1.2 → 5.6 | 7.8 → 8.8 | 0.08 → 0.10 |
| 128 × 3 | refused → 62,805 | 15 | 39 | 0.11 |
| 1 × 300, all with different schemas | 14,325 → 66,504 | 2.6 → 7.9 | 13 → 27 | 0.14 → 0.19 |

The limit of 32 KiB now counts only the schemas, and a frame reserves 96 KiB for the grammar.
