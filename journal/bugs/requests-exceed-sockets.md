# One key took all sockets under a low open-file limit

**Found by** the independent test of the API. With a limit of 2,048 files, one key's 1,600 open requests got no 429, and other keys and `/health` got a TCP reset.

**Cause.** Sockets were limited by the open-file limit, but the keys always shared 4,096 requests. With no idle socket left, a new one evicted itself.

**Fix.** The keys share at most 7/8 of the sockets.

**Test.** `test_share_of_requests_leaves_sockets_under_a_low_limit` failed without the fix.

**Cost.** Below about 6,250 files, one key gets fewer than 2,048 requests: 672 at a limit of 2,048.

**The same mistake in unsent responses.** A review found two kinds of socket that could not be evicted and counted toward no share: one whose final events were still unsent, and one whose 429 was blocked.
`RequestLimiter` now protects a socket from eviction exactly while its request counts, which is until the kernel has the last byte. `test_request_counts_until_its_final_events_are_sent` failed without that.

**Rerun.** In `clients-one-key-holds-all-sockets`, the other key and `/health` now get a 200.
