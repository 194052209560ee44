# Replies violated patterns that exclude quotes, and integers beyond 64 bits

**Found by** the independent check of the fixes of bugs 114 and 124, with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `pattern` whose class excludes the quote or the backslash allowed both | In my trials, llguidance adds them to any class that has all control characters, `[\x00-\x20]` too. I did not read its source | Each class loses NUL, after which its other characters are exact |
| An integer of at least 10^19 came back as 2^63 - 1 | llguidance saturates to int64 | Such a bound or constant gets a 400 |

**Tests.** `test_pattern_allows_a_quote_or_a_backslash_only_if_it_matches`, in which 5 of 10 patterns failed, and three cases of `test_a_schema_that_cannot_be_enforced_is_refused`.
The reproduction script `api-schema-violated-with-status-200` exits 0 in both variants.

**Not covered.** The keys of `patternProperties` are unchanged, because a narrower one would apply its schema to fewer keys. Of nested classes, only the innermost are changed. I tested neither.

**Cost.** A bracketed class no longer matches NUL. Bounds and constants of that size are refused for `number` too.
