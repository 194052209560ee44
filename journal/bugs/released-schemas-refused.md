# Schemas that 7519c25f served got a 400

**Found by** an independent tester of [the terminals for numbers](bounded-number-changed.md), which caused all of these. None of them was released.

| Schema | Cause | Fix |
| --- | --- | --- |
| A property with `required: true` or `false` | It was refused as a form of draft 3, in every draft | `true` adds the key to the object's list. 7519c25f ignored it |
| `maxItems` above about 2^31. A search also found `maxProperties`, and a `maxLength` of exactly 2^31 | Lark's counts are int32 | Such a count is no bound, because no reply reaches it. Such a length goes to `%json` |
| A number from 4,096 to 2^32 with `multipleOf: 4096` | The intersection of range and step included all fractions, and exhausted the lexer's initial fuel | An integer step is intersected only with integers, the bounds are rounded to the step, and the initial fuel is tenfold |

| Tried for the third | Result (CPU in one process, single runs on a busy host) |
| --- | --- |
| Only more fuel | The same schemas exceeded the limit of 0.25 s instead |
| Only the smaller intersection | 0.033 s instead of 0.155 s for a step of 8,192, but most such ranges still ran out of fuel |
| llguidance's own range of integers | 0.025 s, but inexact above 2^53 |

Of 378 grammars with large counts, steps and boolean `required`, 7519c25f accepts 309, and this version 348.

**Open.** Ten of the 309 now exceed the limit of 0.25 s.

- Eight are strict, and have a step of 16,384 or 65,536 within bounds. I generated five of them with 7519c25f, and each failed at the number's first digit. `test_large_step_within_bounds_can_be_written` is expected to fail.
- Two have 200 different steps, which took 7519c25f about 0.18 s. 100 steps compile. No test shows it, because its result would depend on the host's speed.

**Tests.** `test_boolean_required_of_a_property_is_enforced`, the two tests `test_maximum_*_beyond_int32_is_served` and two new cases of `test_extreme_bounds_and_combined_keywords_are_exact` fail without the fixes.
`test_replay_of_a_long_string_outlasts_the_fuel_of_the_lexer` now sets the earlier fuel, so that its string still exhausts it. **Rerun:** the tester's script exits 0.
