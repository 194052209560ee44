# `GET /usage` gave 503 while one etcd member was paused

**Found by** the independent tests, as a lead without a script.

**Cause.** As in [bug 404](404-backups.md), each call made a new client, which started at a random member and repeated nothing.

**Fix.** The settlement, which is the first step and safe to repeat, gets a second attempt at the next member.

**Test.** `tests/runtime/test_usage_report.py` failed before the fix. It was not run against a paused real member.

**Cost.** With the embedded store paused, the 503 takes 6 s instead of 3 s (calculated).
