# Bug 409: hung nodes and drained bands were called healthy

**Found by** the independent operations test.

**Hung nodes.** A node's last report counted for as long as its process existed. A report now has its time, and a node whose report is 10 s old is
`unresponsive`, which the metrics and alerts treat like any state other than `running`. An etcd member writes no reports, so its evidence is its last
answer to the launcher's maintenance request. A hung embedded store stays `running`, and appears in `store_error` and `orbitmesh:store_up`.

**Drained bands.** The health check accepted any two adjacent ready members of each ring. The scheduler needs the same two columns in every ring, without a
drained satellite, and the check now does too. Its message also named closed lanes, and said that a ready satellite lacked blocks.

**Tests.** `tests/runtime/test_unresponsive_nodes.py` and `tests/station/test_band_health.py`. Both fail on 022d613.

**Rerun.** The reproduction scripts `hung_nodes_reported_healthy` and `health_counts_drained_satellites` exit 0.

**Cost.** `state` has a new value.
