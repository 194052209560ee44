"""Groups add no wait at the main job's load, and grow with the load of the station or of the cluster."""

import pytest

from orbitmesh.protocol.stream_messages import StreamClaims
from orbitmesh.protocol.transactions import Transaction
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request


def renew_claims(station, saved_counts):
    station.send_to_stations(StreamClaims({f"{index:032x}": each for index, each in enumerate(saved_counts)}))
    station.call_at(station.now + 0.5, renew_claims, station, saved_counts)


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
    committer = FakeStation(cluster, 2).streams._committer
    renew_claims(FakeStation(cluster, 1), [1] * cluster_stream_count)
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


def test_cluster_stream_count_follows_the_claims_of_decoding_streams():
    cluster = StreamCluster()
    station, peer = FakeStation(cluster, 1), FakeStation(cluster, 2)
    claims = station.streams._services.claims
    station.create_stream(create_request(max_tokens=100))
    renew_claims(peer, [7] * 2000 + [0] * 300 + [None] * 50)  # Decoding, prefilling and following.
    cluster.run_for(1.1)
    assert claims.decoding_stream_count == 2001
    peer.is_running = False
    cluster.run_for(2)
    assert claims.decoding_stream_count == 1
