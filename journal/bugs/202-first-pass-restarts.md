# Bug 202: every restart of a first pass counted as progress

**Found by** the design review in the simulator, and by the independent history, input and storage tests on real processes. On bands, a stream whose first
pass could not finish got only keep-alives, for over 10 minutes.

**Cause.** `_start_decoding` recorded progress on every call. The pass timed out and restarted sooner than the 8.5 s progress timeout expired.

**Fix.** Progress is a new maximum since the last token, and nothing else (`station/prefill_progress.py`). The start of the first pass at a position counts once.
The timeout now also applies after a generation's first token. Before, only a connection's timer ended such a stall, and a generation can now outlive its connections.

**Test.** `test_repeated_work_ends_in_an_error` drops every token report. Its band case fails on 022d613, and its case on fixed lanes already passed.

**Rerun.** In the reproduction script `first_pass_restart_hang`, which cuts all links between the planes for good, eight connections in a row got `generation_stalled`,
the latest after 8.2 s.

**Cost.** A first pass that needs restarts for over 8.5 s now ends in a retryable error.
