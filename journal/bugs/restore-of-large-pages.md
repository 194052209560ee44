# The restore of an etcd backup never ended over a slow link

**Found by** an independent tester, on real processes. A backup with a 63 MB file was not restored after 120 s at 50 Mbit/s.

**Cause.** A page of 1,000 keys, here 32 MB, was one request with a timeout of 3 s, and each retry repeated all of it.

**Fix.** A request has at most 1 MiB of values, or one transaction. By calculation that needs 3 Mbit/s. A longer timeout would only move the limit.

**Test.** `test_large_page_is_restored_in_bounded_requests`.
