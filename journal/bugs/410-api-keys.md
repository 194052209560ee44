# Bug 410: restarts forgot quotas and hid key mismatches, and a key file stopped the cluster

**Found by** the independent test of the clients, on 022d613.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A station that restarted before the store served an exhausted key for several seconds | Totals that had not been read counted as 0, and a failed read was repeated after 5 to 10 s | Totals are unknown until they are read, and after a failed read. Keys with a quota then wait in the queue, and the read repeats after 0.2 s |
| A restarted host called a peer with other keys unreachable, and reported no mismatch | It accepted other keys only from a peer that it had seen before | Two running hosts always accept each other. A starting host with other keys still exits |
| A number of 5,000 digits in the key file ended the launcher | `tomllib` raised a plain `ValueError`, and the watcher caught only `UsageError` | Every TOML file's reader converts that error, and the `RecursionError` of deep arrays. The watcher survives any exception |

**Tests.** `test_key_with_tokens_per_day_waits_until_the_station_knows_its_usage`, `test_station_reads_the_totals_as_soon_as_the_store_returns`, `tests/runtime/test_peer_keys.py`, and two
new cases of `test_invalid_file_is_refused_without_quoting_a_key`. The reproduction scripts `quota_is_forgotten_after_restart` (108 of 108 requests get a 402),
`restarted_host_hides_key_mismatch` and `invalid_key_file_stops_cluster` exit 0.

**Cost.** After a failure of the store, a key with `tokens_per_day` waits for one more round of reads.
