# A prompt that ended inside a character put U+FFFD into the reply

**Found by** an independent tester's load, in 2 of 190 requests with random token ids. Enforced JSON started with U+FFFD, and `echo` had two.

**Cause.** The decoder keeps the prompt's incomplete bytes, so that a reply can complete the character. It also reported them as invalid if the reply did not.

**Fix.** It drops them unless the reply's first byte continues them. Saved text stands, and response options before version 6 keep their `text_offset`.

**Test.** `test_character_that_a_prompt_cuts_is_in_the_reply_only_if_that_completes_it`. **Rerun:** the tester's script exits 0.
