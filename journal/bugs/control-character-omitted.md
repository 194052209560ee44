# A control character was omitted from a schema's literal

**Found by** the second independent test of the API. In an object that allows unlisted keys, `{"const": "a\u001fb"}` returned `"ab"` with status 200. The last release returned the right value.

**Cause.** The fix for [escaped keys](key-patterns.md) forbids `\u` in such a schema, and assumed that llguidance rejects a literal that needs it. llguidance omits the character instead.
I found that it does so for DEL too, in a pattern's literals, and in a class of one character.

**Fix.** A schema with such a literal keeps `\u`, and its objects lose their unlisted keys instead, which prevents escaped keys just as well. In the other open schemas, each class excludes the characters without a spelling.

Not chosen: a 400, which would break requests that the last release served.

**Tests.** `test_control_character_in_a_literal_of_an_open_object_is_kept` tries all 33 characters in `const`, `enum` and four spellings in a pattern. It failed without the fix, like
`test_control_character_in_a_class_of_an_open_object_is_not_omitted`.

**Cost.** Such a schema gets a 400 if it requires a key that it does not list, or has `oneOf`, whose overlapping branches could appear disjoint once they are closed. A class in an open schema takes 26 more bytes of the grammar.

**Rerun.** The reproduction script exits 0 on a real cluster.
