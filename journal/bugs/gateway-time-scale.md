# The gateway took slow stations for silent ones

**Found by** independent testers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At `time_scale` 4, a queued request ended in `stations_unreachable` instead of the station's 429 | The gateway's 12 s and 9.8 s were wall-clock time, and a station's queue and gap timeouts are emulated | Stations send `X-Time-Scale`. If none has answered yet and a request has waited 5 s, the gateway asks `/health` |
| A response with omitted reasoning ended after `--retry-timeout` on a link that broke every 3 s, although it saved tokens | Only an event counted as progress | For a client that sends `X-Result-Events`, a keep-alive has the count of tokens. It is a comment, which earlier gateways ignore |

An option for the time scale would have been wrong by default. `chat --url` has both fixes.

**Limit.** A first prefill reports no progress, so one that outlasts `--retry-timeout` on a link that keeps breaking still fails (read, not run).

**Tests.** `tests/clients/test_slow_links.py` and `test_station_reports_its_time_scale_and_progress`. **Rerun:** both scripts exit 0.
