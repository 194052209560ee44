# Five small errors in the handling of requests

The independent tests of 022d613 left these as leads. Each reproduced through the HTTP API.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `starting_after` without `stream=true` gave the end of the text as if it were the whole reply, except for streams with log probabilities or tools | Only those streams were read from their start | A result without streaming is always whole |
| An `n` of 4,300 digits with two prompts got a 500 | The error message printed their product, which exceeds Python's limit on digits | It names the limit instead |
| A null `id` or `type` in a tool call, or a null `type` in an input item, got a 400 | Nulls were dropped only at the top level, and these fields had other defaults | They accept null |
| `echo` with `max_tokens=0` refused a prompt of exactly the context limit | The stream's one token, which is never sent and needs no KV row, counted | It does not count |
| A background POST had no `X-Stream-Id` | Its pending result returned before the header was set | It has the header |

The tests are the last four in `tests/api/test_request_fields.py`, and `test_poll_reports_why_a_background_response_has_stopped`, which takes its id from the header.
A program that relied on the undocumented suffix now gets the whole text.
