# An optional argument got a misspelled key

**Found by** the independent test of issue reports. With `parallel_tool_calls: false`, Granite wrote `city` before the optional `unit`, and the reply had an unlisted key instead of `unit`.

**Cause and fix.** llguidance enforces the schema's order of keys. See [keys in any order](../key-order.md).

**Tests.** `test_arguments_can_have_any_order`, `test_nested_objects_can_have_any_order` and `test_string_can_have_unicode_escapes` fail without the fix.

The first fix omitted tuples, anchors, key patterns, counts of keys and large schemas. Further cases of the second test, and the tests of counts, patterns and sizes in the same file, cover those.
