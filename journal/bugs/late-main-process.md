# Rejected: workers take a late main process for a link outage

**Suspected by** an independent review: if a station's main process is 2.5 s late, its workers would delegate all their streams, and so add load.

**Finding,** simulated. A worker counts its heartbeats without any answer, and not an answer's delay. With answers that fall up to 4 s behind, no worker asked for an offer.
Only 2.5 s without any answer start a delegation. No token then reaches the worker either, and delegation restored them within 5 s, so that is the intended recovery.

**Tests.** `test_workers_keep_their_streams_while_the_main_process_falls_behind` and `test_workers_delegate_while_the_main_process_is_stopped`.
