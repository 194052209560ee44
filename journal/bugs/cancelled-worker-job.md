# A cancelled batch's invalid lines were logged as errors

**Found by** a developer, with a tester's load of batches under faults. A station logged "Future exception was never retrieved" five times, each for an invalid line (real processes). No result was wrong.

**Cause.** `FairWorker.run_function` left its job in the queue when its caller was cancelled. The job ran for nobody, and asyncio logged its exception.

**Fix.** A cancellation removes a queued job, and cancels the future of a started one.

**Test.** `test_cancelled_jobs_leave_the_queue_and_log_no_error` fails without the fix.
