# `ready` preceded the copy of a restarted etcd member

**Found by** an independent tester, on real processes. With 316 MB and 100 Mbit/s between members, the documented host-by-host upgrade stopped all streams for 25 s, twice.

**Cause.** A member published `running` before it executed etcd, which then copied the store from the others. The operator's next SIGTERM left one current member.

**Fix.** A member is `starting` until a linearizable read on it succeeds, which its maintainer already tries twice a second. `ready` and the service's level follow from that state.

**Cost.** `ready` comes up to 0.5 s later, plus the copy.

**Test.** `test_etcd_member_is_starting_until_it_has_caught_up`.
