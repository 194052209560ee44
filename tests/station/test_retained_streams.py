"""StreamRequest.retained_until delays the retention period of a stream until it is released."""

import pytest

from tests.support.stream_cluster import FakeStation, StreamCluster, create_request


@pytest.mark.parametrize("is_released", [False, True])
def test_stream_outlasts_its_retention_until_it_is_released(is_released):
    cluster = StreamCluster(retention_s=10)
    station = FakeStation(cluster)
    request = create_request(idempotency_key="key", retained_until=int(station.wall_time) + 400)
    first = station.create_stream(request)
    cluster.run_for(200)
    second = station.create_stream(request)
    cluster.run_for(5)
    assert (second.stream_id, second.ending) == (first.stream_id, ("length", 10))
    if is_released:
        station.streams.release_stream(second.stream_id, second.request)
    cluster.run_for(100)
    assert bool(cluster.read_stream_keys()) != is_released
    cluster.run_for(200)
    assert cluster.read_stream_keys() == []
