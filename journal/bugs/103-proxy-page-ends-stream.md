# Bug 103: a proxy's page ended a cut reply as a success

**Found by** the independent clients test. A proxy answered a resume with a redirect or an HTML page. The gateway then sent `[DONE]` after 5 of 60 tokens, and `chat` exited with 0.

**Cause.** The relay took every response below status 400 that was not an event stream for the request's result.

**Fix.** A resume counts only if it is an event stream with the stream's own `X-Stream-Id`. The same mistake passed a proxy's page, its JSON, or a truncated body without
`Content-Length` as the result of a request without streaming. A result must now be whole JSON with status 200, and have a field that a station always sends at that path. Anything else below
400 is retried like a broken connection.

**Tests.** `tests/clients/test_proxy_responses.py`, whose nine cases for this bug fail on 022d613.

**Rerun.** The reproduction script `gateway_truncates_stream_on_html_response` exits 0, with whole replies from the gateway and from `chat`.

**Cost.** A `--url` that always redirects now fails after `--retry-timeout`, where the redirect used to reach the client. The log names each attempt.
