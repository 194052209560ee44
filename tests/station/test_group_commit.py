"""Groups add no wait at the main job's load, and grow with the load of the station or of the cluster."""

import pytest

from orbitmesh.protocol.transactions import Transaction
from tests.station.test_settler import read_settled_counts, write_pending_usage
from tests.support.stream_cluster import FakeStation, StreamCluster


@pytest.mark.parametrize(
    ("rate", "cluster_stream_count", "max_wait_s", "max_request_rate", "workers"),
    [
        (200, 400, 0.002, 200, ()),
        (1350, 400, 0.025, 42, ()),
        (200, 2200, 0.025, 42, ()),
        (250, 400, 0.025, 42, (9,)),
    ],
)
def test_wait_and_request_rate(rate, cluster_stream_count, max_wait_s, max_request_rate, workers):
    cluster = StreamCluster()
    cluster.workers = workers
    holder = FakeStation(cluster, 1)
    cluster.run_for(0.5)
    write_pending_usage(cluster, cluster_stream_count, 1)
    cluster.run_for(4)
    assert read_settled_counts(cluster) == (cluster_stream_count, cluster_stream_count)
    holder.is_running, committer = False, FakeStation(cluster, 2).streams._committer
    waits = []

    def submit_transaction():
        cluster.call_later(cluster.random.expovariate(rate), submit_transaction)
        result_time = cluster.now + 0.05
        committer.submit_transaction(Transaction(), lambda _: waits.append(cluster.now - result_time))

    submit_transaction()
    cluster.run_for(3)
    request_count = committer.request_count
    cluster.run_for(2)
    assert committer.request_count - request_count <= 2 * max_request_rate
    assert len(waits) > 4 * rate and max(waits) == pytest.approx(max_wait_s, rel=0.05)
