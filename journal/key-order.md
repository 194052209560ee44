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

## The remaining schemas

The first version left some schemas as one `%json`, in the schema's order, so the bug remained in them.

| Schema | Now | Rejected |
| --- | --- | --- |
| Tuples, `$anchor` and `$id` | Rules, and an index of absolute URIs | |
| `patternProperties` | An unlisted key is an intersection of regexes, or a `%json` string if nothing is excluded. pydantic's Rust regex matches the listed keys | Python's `re` has another dialect and no time limit. A terminal for each key and pattern cannot match a key with an escape |
| `minProperties`, `maxProperties` | A count of the optional keys' bits, or a bounded repetition of unlisted keys. llguidance refuses a mix of both too | A counter for both needs right recursion, which fills the parser's row |
| Over 64 required keys | They share a counter and keep their order. None can be lost, and optional keys are free | |
| Rules above 96 KiB | Compressed. 1,450 different keys take 29 KB, 81 ms to create and 100 ms to compile (measured in one process, stand-in vocabulary) | A larger reserve in every frame |
| A part that allows no value | It is omitted where it is optional | |
| Anything else, if it has optional keys | A 400 if it is strict, and otherwise any object | Closing its objects loses the late key as silently |

The costs, measured in the same way: 450 nested objects compile in 227 ms instead of 85, near the limit of 250. A chain of 300 references is refused. 32 patterns such as `\p{L}{150}` took 2.2 s in the station, so 16 are allowed.

## Checks

A differential fuzzer compared the rules, the single `%json` and the `jsonschema` package on random schemas of depth 3. In 5,749 schemas and 344,940 values, the rules accepted no invalid value,
and refused none that `%json` accepted.

My first version refused 156 of 3,480 schemas that `%json` compiled: llguidance drops an optional part that allows no value, but only within one `%json`. The rules now find contradictions among `type`, `const`, `enum` and
the bounds of objects with listed keys. Others, such as `minItems: 1` with `items: false`, get a 400.

With tuples, anchors, patterns and counts, in 9,397 schemas and 281,910 values, the rules again accepted no invalid value and lost none. About 1% more schemas were refused, nearly all for such a contradiction, which the fuzzer draws often.
It found that llguidance refuses the repetition `{0,0}`.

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
