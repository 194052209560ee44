# Another cluster's directory replaces the store at a cold start (open)

**Found by** the independent test of the storage fixes, on fa76de4. With the first host's directory taken from a later cluster of several hosts, a confirmed stream got 404, and the real disk was then refused as rolled back (2 of 2).

**Cause,** from reading the code. A store has no identity, so a later generation looks like a restore into a new directory.

**Not fixed, and not yet attempted.** The store and its witnesses need an id that a restore preserves.

**Test.** `test_directory_of_another_cluster_is_refused_at_a_cold_start`, an expected failure. It shows the mechanism without a cluster.
