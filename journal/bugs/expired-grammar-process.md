# A stream failed when it returned to a satellite whose grammar's process had expired

**Found by** a reading of the code, and confirmed by an independent tester: when a cut link returned after 305 s, all 4 streams with a schema ended with `generation_stalled`.

**Cause.** A former member keeps the run's sampler, whose child exits after 300 s without a request. Nothing replaced it.

**Fix.** The mask source starts another child, which replays the reply as after any move. A child that was killed is still an error, so that one which dies at once cannot loop.

**Test.** `test_run_replaces_its_expired_child`. **Rerun:** the tester's script exits 0, with no error.
