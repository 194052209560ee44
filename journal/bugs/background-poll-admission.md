# A poll of a background response asked for admission

**Found by** the second independent test of the clients. A poll at a station that did not generate the response could get a permanent 402 during
the prefill, end another key's stream in a full cluster, or start a second generation that counted toward `max_streams`.

**Cause.** A poll was a resume that disconnected once it was admitted. Reading an unfinished `previous_response_id` did the same.

**Fix.** Both now only replay what is saved. A takeover after 10 s without a token is still a resume. Since stations announce which streams they generate,
it follows a station that is still in the prefill, and generates nothing itself.

**Test.** `test_poll_and_previous_response_id_start_no_generation`. The reproduction script `clients-background-poll-is-admitted` exits 0 in all three variants.

**Cost.** None that I know of.
