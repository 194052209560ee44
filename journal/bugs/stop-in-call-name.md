# A stop string inside a call's name ended the reply as complete

**Found by** a reading of the code, and reproduced with a scripted reply behind the real HTTP server.

**Symptom.** With a grammar, a `stop` string that matched in the name of a second call, or of a `strict` call after free text, gave status 200 without that call, instead of `grammar_failed`.

**Cause.** The parser counts a call from the start of its arguments. `can_end` took the text before that for the end of the previous call, or for free text.

**Fix.** `can_end` is false inside a call's object before its arguments. Streams of 022d613 have options of version 2, and replay as before. Without a grammar, such text is still content.

**Test.** Two new cases of `test_a_stop_string_inside_enforced_json_is_an_error` fail without the fix.
