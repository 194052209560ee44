# A long valid string ended with `grammar_failed`

**Found by** the independent test of issue reports, with `maxLength: 20000`.

**Cause.** llguidance's lexer has a state for each remaining length, and never frees one. With Granite's vocabulary the masks add 6 per character, so our limit of 50,000 ended a string after 8,088 characters.

While I measured that, a replay without masks failed after 99,684 characters, with the error of a forbidden token. Only a mask renews the lexer's fuel. So a resume could fail where the first connection had not.

| Option | Result (measured in one process) |
| --- | --- |
| No limit on states | 221 MiB after 80,229 characters, so the limit of 256 MiB is next. The fuel is unchanged |
| Compile again and replay, with limits that grow with the replay | **Chosen.** A replay adds one state per byte. A string of 358,424 characters continued within the child's limits |

**Fix.** After any error, the matcher starts once more with an empty lexer. It gets a state for each replayed byte, and a mask's fuel for each replayed token. The masks do not change, so neither do saved streams.

**Cost.** About every 8,000 characters of a bounded string, one token waits for a replay: up to 0.12 s within the first 56,000 characters. The slowest mask after a resume took 0.9 s at 122,000 characters and 6 s at 358,000,
on a loaded machine. A forbidden token is matched twice before its error.

**Tests.** `test_bounded_string_outlasts_the_cached_states_of_the_lexer` and `test_replay_of_a_long_string_outlasts_the_fuel_of_the_lexer` fail without the second start.
