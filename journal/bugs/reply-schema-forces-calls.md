# With tools and `response_format`, the model always called

**Found by** the independent test of the fixes for wrong answers, before any release. Granite 3.1 answered "Hello, who are you?" with `get_weather("New York")`, and a tool's result with the same call again, so an agent's loop never ended.

**Cause.** The [fix of the opposite bug](call-markers-and-grammar.md) made the first mask `{` and the call markers. A mask gives the probability of forbidden tokens to the allowed ones,
and a model that means prose still ranks `<` above `{`. The same could turn prose after a call into a second call.

| Option | Result |
| --- | --- |
| Tell the model in the prompt to reply with JSON unless it calls | 4 of 4 conversations still called (the tester, on real processes) |
| Avoid the markers' tokens whenever the unmasked choice is forbidden | Not built. It would also act inside JSON, as in an `enum` of `<` and `>` |
| A second grammar without calls | Not built. It doubles the frame's reserve, the compilation and each mask |
| Generate freely, and constrain a second reply if the first has no call | Not built. It is exact for text before a call, but doubles the tokens, and `max_tokens` can end in the hidden reply |
| A token that only the matcher has marks the choice in the grammar | **Chosen** |

**Fix.** Where the grammar allows `FALLBACK_TOKEN`, the sampler first selects without a mask, with the request's seed. An allowed token stands. Otherwise it selects among the tokens that follow `FALLBACK_TOKEN`:
the start of the JSON, or EOS after a call. A saved grammar has no such token, so its stream continues as before. The reference decoder has the same sampler.

- Whitespace can precede a marker, as it can without a grammar. My first version left whitespace in the fallback mask, and the scripted model chose again after a space, and called.
- Prose can start as a marker does, as with `<b>`. A token cannot be withdrawn, so the fallback is then a colon and the JSON, and the parser omits both the incomplete marker and the colon.

**Measured** on real processes with Granite 3.1 and the tester's five conversations: all 5 called before. Now the 4 that answer without `response_format` give JSON, and the one that starts a call without it calls.
The weather question of the opposite bug still calls.

**Tests.** `tests/model/test_call_choice.py`. One requires the same choice with and without the grammar for each of 30 seeds.

**Limit.** A model that would write prose and then a call gives JSON, because its first token decides.
