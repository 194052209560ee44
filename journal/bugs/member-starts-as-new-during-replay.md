# An empty etcd member could start as `new` while its source replayed its log

**Found by** reading, in the review of the tests. It was reproduced with fixed replies of the peer port, and not with real members.

**Cause.** `_find_source` took the cluster version `not_decided` to mean that there had been no election. A restarted member gives that answer too, with an empty or partial member list, until it has replayed its log.
The check for a changed address then found no entry, so a moved member would start with another cluster id.

**Fix.** A member starts as `new` only if the source lists exactly the configured addresses. Otherwise it waits.

**Test.** `test_empty_member_waits_while_the_source_replays_its_log` failed without the fix.

**Cost.** A retry after 0.2 s.
