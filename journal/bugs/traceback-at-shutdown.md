# A pending request logged a traceback at shutdown

**Found by** an independent test, as a lead: a launcher that stopped during `GET /status?memory=true` logged a `CancelledError`.

**Cause.** The end of the event loop cancels each request's task, and uvicorn logs any `BaseException` as the application's failure. That applies to every endpoint, also at a station.

**Fix.** A filter on uvicorn's logger omits a `CancelledError` of a task whose cancellation was requested. Any other is still logged, so nothing is lost.

**Test.** `test_request_that_is_pending_at_shutdown_logs_no_traceback` failed without the fix.

**The client's side.** uvicorn answered the same cancellation with a plain 500, which the [test of workers](../worker-check.md) saw on a waiting `POST /fleet`. The admin API now answers any request that the stop cancels
with a 503, which says that a saved change continues. `test_changes_outlast_a_restart_and_are_in_backups` ends with that case, on real processes.
