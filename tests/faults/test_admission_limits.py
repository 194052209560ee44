"""A cluster that is short of host CPU or of link rate refuses at admission, and serves what it admits."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def check_admitted_streams(cluster, streams):
    def list_errors():
        return [stream.error for stream in streams if stream.stream_id and stream.error]

    cluster.wait_until(lambda: list_errors() or all(stream.end_time for stream in streams), 400)
    assert list_errors() == []
    assert any(stream.tokens for stream in streams)


def test_congested_hosts_end_no_admitted_stream_of_a_burst(tiny_model):
    cluster = start_mesh(tiny_model, None)
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].lateness_s = 0.1
    streams = [open_stream(cluster, create_token_ids(1200, seed), 1) for seed in range(12)]
    check_admitted_streams(cluster, streams)


DECODING_FILLS_LINKS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A band's seats count no link time of decoding"
)


@pytest.mark.parametrize("rate_mbit_s", [3, 2, pytest.param(0.5, marks=DECODING_FILLS_LINKS)])
def test_bands_on_slow_links_stall_no_admitted_stream(tiny_model, rate_mbit_s):
    cluster = start_mesh(tiny_model, None, *BANDS, f"links.rate_mbit_s={rate_mbit_s}")
    streams = []
    for index, prompt_length in enumerate([10, 10, 400, 100, 30, 200]):
        streams.append(open_stream(cluster, create_token_ids(prompt_length, index), 40, index % 3))
        cluster.run_for(2)
    check_admitted_streams(cluster, streams)
