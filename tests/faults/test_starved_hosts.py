"""Open bugs of hosts that lose their CPU for some seconds.

At full size, `orbitmesh bench lumara --workload faults --store etcd` shows both on a contended host.
"""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A congested station ends every stalled stream")
def test_short_congestion_turns_no_decoding_stream_into_a_resume(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    streams = [open_stream(cluster, create_token_ids(2, seed), 400, return_trace=False) for seed in range(6)]
    streams[-1].wait_for_tokens(1)
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].lateness_s = 0.02
    cluster.run_for(2)
    cluster.inject("pause", cluster.nodes.satellites, 2)
    cluster.run_for(3)
    assert not any(stream.error for stream in streams)


def test_resume_that_a_late_station_reads_is_refused_within_ten_seconds(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(2), 400)
    stream.wait_for_tokens(1)
    cluster.inject("kill", [stream.station])
    cluster.inject("pause", [cluster.nodes.stations[1]], 3)
    start_time, resumed = cluster.now, stream.resume(1)
    cluster.run_for(2.9)
    cluster.inject("pause", cluster.nodes.satellites)
    resumed.wait_for_end()
    assert resumed.end_time - max([start_time, *resumed.times]) <= 10
