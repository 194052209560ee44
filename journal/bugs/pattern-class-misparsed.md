# A character class with `-\s` or `[^]` allowed text that it excludes

**Found by** the independent test of the clients, as a regression of [the narrowing of patterns](key-patterns.md). `^[0-9()+-\s]{1,3}$` gave `"(--\u0000]"`, and `^[^]{2}[a-c]$` gave `"!"`.

**Causes.** `\s` becomes a nested class, and after a hyphen Rust takes its bracket for the end of a range. The class then closed early, and our suffix became literal text.
And a `]` at a class's start is a literal in Rust, but closes the class in ECMA-262.

**The same mistake elsewhere.** I compared random replies to random patterns with Node's `RegExp`. llguidance itself puts `\d`, `\w` and their complements in brackets, so `[0-\w]` had the same fault.
Our outer brackets also made the class `[:digit:]` a POSIX class.

**Fix.** A hyphen before any nested class, and a colon at a class's start, are escaped. A class that starts with `[]` or `[^]` is refused, unless a later `]` shows that Rust's meaning was intended.
Refusing `[^]]` too would break patterns that 022d613 enforces as their authors mean them.

**Tests.** `test_narrowing_keeps_the_characters_of_a_class` and `test_class_that_is_empty_only_in_ecma_262_is_refused` fail without the fix.

**Rerun.** `clients-pattern-class-misparsed` exits 0. Among 91,432 replies to random patterns that ECMA-262 accepts with the flag `u`, Node rejected some of two kinds:
a POSIX class inside a class, which keeps its meaning of 022d613, and a letter of a later Unicode version under `[^\p{L}]`.

## Those two kinds, and draft 3

| Case | Fix |
| --- | --- |
| `[[:digit:]]` gave digits, which ECMA-262 and Python reject. Rust and Go reject what those accept | No reply suits both, so it gets a 400, or is ignored without `strict`. This breaks a schema that 7519c25f enforced as its author meant it |
| `[^\p{L}]` allowed a code point that is a letter in a later Unicode version | A class with a property excludes unassigned code points |
| Under draft 3, `divisibleBy`, `disallow` and `extends` were ignored in an object's properties | They get a 400, or are ignored without `strict` |
| A comma after the last key of a closed object ended in `grammar_failed`, if its patterns matched only listed keys | A short search finds that no other key exists, for up to 16 such terminals, and the comma is forbidden |

**Tests.** `test_keyword_that_validators_read_differently_is_refused`, `test_unicode_property_allows_no_code_point_that_a_later_version_can_assign` and `test_no_comma_follows_the_last_key_that_a_pattern_matches`.
