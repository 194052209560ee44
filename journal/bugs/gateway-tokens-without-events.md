# The gateway failed a response whose tokens had no events

**Found by** the independent test of the clients' gap timeout on resumes, which introduced it.

**Cause.** In the Responses API, a skipped token or a part of a buffered call has no event. The gateway left such a healthy stream after 9.8 s, and now left every resume too, until `--retry-timeout`.

**Fix.** A resumed response has no gap timeout before its next event, as on 022d613. The station's own 8 s deadline and the 5 s silence timeout still apply.

**Test.** `test_relay_waits_for_a_response_without_events` fails without the fix.
The reproduction script now exits 0.
