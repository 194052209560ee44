# Two polls continue a background response only if they reach one process (open)

**Found by** the [independent test of workers](../worker-check.md), on real processes.

A background response pauses when its station or worker is lost. The API promises that two polls at a station, at least 10 s apart, continue it.
At a station with running workers, the second poll can have no effect. No token is lost, and a client that keeps polling finishes:
with P running processes, it needs at most P + 1 polls that are 10 s apart (calculated).

**Cause.** `BackgroundStreams` keeps the time of the first poll in its process, and each new socket goes to the least loaded process.
It keeps a response's last error there too, so a poll at another process should return `in_progress` instead of that error (from the code, not run).

**Next.** Derive the decision from shared state, such as the absence of a claim, instead of the time of the first poll.

**Test.** `tests/runtime/test_background_polls.py`, an expected failure. Its control response, whose polls both reach the main process, continues.
