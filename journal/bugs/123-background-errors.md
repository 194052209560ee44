# Bug 123: a background response stayed `in_progress` for ever

**Found by** the independent test of the streams, on 022d613: after `grammar_failed` with no fault, and at a drained station.

**Cause.** The station's own connection to the stream discarded the error that ended it. A poll also hid its own temporary errors, which is right
while another station generates the stream. At a drained station it meant that the gateway saw only 200s, and never went elsewhere.

**Fix.** The station remembers the error after which it stopped, be it permanent or the last one of the 10 minutes of retries, together with the
stream's token count. A poll gets that error until the stream has another token. If polls have found no new token for 10 s and the station
has no lane, a poll gets `no_lane_available`. The gateway then moves to another station, whose polls start the documented takeover.

**Not chosen.** A saved status `failed` would end the stream for good, although a quota or a 500 can pass, and every other error ends only a connection.
A poll at another station finds a deterministic error again through its takeover. Reporting every 503 after 10 s would make a stock client's polling loop raise during an ordinary recovery.

**Tests.** `test_poll_reports_why_a_background_response_has_stopped`, for four errors. The existing test of the takeover imitated a lost station with
`internal_error`, and so required the bug. It now stops a second server. Both reproduction scripts, `background_response_hides_permanent_error` and
`background_response_stops_at_drained_station`, exit 0: the second poll has the 400, and the drained station's response ends with its 400 tokens.

**Later,** a response that nobody polls [was continued too](background-response-orphaned.md).
