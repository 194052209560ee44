# Bug 120: stream ids were partly predictable

**Found by** the independent test of the clients, on 022d613. It derived 64 bits of later ids from a station's earlier ones.
Among clients that share an API key, the id is all that protects a stream.

**Cause.** Node code takes its randomness from `Environment.random`, whose docstring promised that it is unpredictable in a real process. The process driver passed
`random.Random()`, a Mersenne Twister. Its seed was unpredictable, and its output was not. Drawn sampling seeds came from the same state.

**Fix.** Real processes use `random.SystemRandom`. The simulator keeps its seeded generator. Frame losses already had a generator of their own, so no system call is added per frame.

**Test.** `test_stream_ids_come_from_the_operating_systems_random_source`. The reproduction script `stream_ids_are_predictable` now predicts 0 of 320 ids.

**Cost.** One system call per id or jittered timer, which I did not measure.
