# The repeat of a chat gets a 400 if an upgrade refuses its schema (open)

**Found by** an independent tester, with a stream that 7519c25f had saved under [a boolean `required`](released-schemas-refused.md). That schema is served again, but those with an upgrade step, such as a POSIX class, are not.

**Cause.** `_parse_completion` looks for the request with the same `Idempotency-Key` only after `context_length_exceeded`. It then parses the body again to get the requests of the other choices, which needs the grammar.

**Not fixed.** Returning the saved request, as `/v1/responses` does, would drop every choice after the first. A parser that takes the saved grammar was not attempted. A resume by the stream's id does not parse the body.

**Test.** `test_repeat_returns_the_saved_stream_of_a_schema_that_is_now_refused` is expected to fail.
