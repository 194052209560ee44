# Bug 121: the text had the wrong special tokens

**Found by** the independent inputs test. With tools, `skip_special_tokens` had no effect, and `echo` dropped a prompt's final EOS token.

**Cause.** A request with tools kept the text of all special tokens, because a call's marker can be one. An echoed prompt was decoded like a reply, whose final EOS has no text.

**Fix.** The saved request lists the markers that keep their text, and the call parser removes one that starts no call. Prompts have their own decoding, which `text_offset` uses too.
The new field has a default, so earlier streams replay with their earlier text.

**Tests.** `test_skip_special_tokens_applies_with_tools` and `test_echo_keeps_a_final_eos_token`, which fail on 022d613. The first version also removed a spelled marker from a string
in constrained JSON, which `test_json_content_keeps_a_spelled_marker` now guards.

**Rerun.** The reproduction script `special_token_text_wrong` exits 0.
