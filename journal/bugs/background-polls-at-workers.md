# Two polls continued a background response only if they reached one process

**Found by** the [independent test of workers](../worker-check.md), on real processes.

A background response pauses when its station or worker is lost. The API promises that two polls at a station, at least 10 s apart, continue it.
At a station with running workers, the second poll could have no effect. No token is lost, and a client that keeps polling finishes:
with P running processes, it needs at most P + 1 polls that are 10 s apart (calculated).

**Cause.** `BackgroundStreams` kept the time of the first poll in its process, and each new socket goes to the least loaded process.
It kept a response's last error there too, so a poll at another process returned `in_progress` instead of that error.

**Fix.** Both are in a hash table in memory that the station's processes share (`api/background_positions.py`). It has one entry per stream, where the old one had one per polled token count.

| Not chosen | Why |
| --- | --- |
| Take over at the first poll that finds no claim | A lost claim would make [a poll ask for admission](background-poll-admission.md), and the errors would still be private |
| Broadcast polls and errors to the other processes | A worker that starts later has missed them |
| Ask the main process | Two more messages and a timeout, for state that never leaves the host |

**Limit.** The table has no lock, because a writer can be paused. Two writes within microseconds can lose one, which costs one more poll.

**Tests.** `tests/runtime/test_background_polls.py`, on real processes, was the expected failure and passes unchanged. `test_poll_reports_the_error_of_another_process` covers the error.
