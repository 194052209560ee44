# The gateway served other paths, and lost headers of slow results

**Found by** the independent tests, as two leads without a script. Both reproduced on 022d613.

**`/v1/../metrics`** matched the route `/v1/*`, and the HTTP client then resolved the dots, also percent-encoded ones. The gateway now answers 404 to a path with a `..` segment.

**A result that took over 2 s** had neither `X-Stream-Id` nor `Retry-After`, because the station had already sent the headers of its progress events. The last progress event now has
`stream_id`, and the gateway derives `Retry-After` from the error's code. A new kind of event could have broken clients that read `token_count` from each.

**Tests.** `test_dot_segments_do_not_reach_other_paths` and `test_slow_result_keeps_its_headers` in `tests/clients/test_proxy_responses.py`.
