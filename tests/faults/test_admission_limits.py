"""A cluster that is short of host CPU or of link rate refuses at admission, and serves what it admits."""

import pytest

from orbitmesh.errors import UsageError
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
    strict=True, raises=AssertionError, reason="The lane slides before a long prompt's rows reach its members"
)


@pytest.mark.parametrize("rate_mbit_s", [3, 2, pytest.param(0.5, marks=DECODING_FILLS_LINKS)])
def test_bands_on_slow_links_stall_no_admitted_stream(tiny_model, rate_mbit_s):
    cluster = start_mesh(tiny_model, None, *BANDS, f"links.rate_mbit_s={rate_mbit_s}")
    streams = []
    for index, prompt_length in enumerate([10, 10, 400, 100, 30, 200]):
        streams.append(open_stream(cluster, create_token_ids(prompt_length, index), 40, index % 3))
        cluster.run_for(2)
    check_admitted_streams(cluster, streams)


def test_band_on_slow_links_restarts_no_pass(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=0.5")
    open_stream(cluster, create_token_ids(3), 6).check_reply()
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations) == 0


@pytest.mark.parametrize("rate_mbit_s", [1, 0.5])
def test_bands_refuse_the_streams_that_their_links_cannot_carry(tiny_model, rate_mbit_s):
    cluster = start_mesh(tiny_model, None, *BANDS, f"links.rate_mbit_s={rate_mbit_s}")
    streams = []
    for index in range(8):
        streams.append(open_stream(cluster, create_token_ids(10, index), 12, index % 3))
        cluster.run_for(1)
    check_admitted_streams(cluster, streams)
    assert {stream.error.code for stream in streams if stream.error} == {"overloaded"}
    open_stream(cluster, create_token_ids(3), 2).check_reply()


def test_bands_do_not_start_if_a_token_needs_more_link_time_than_the_gap_timeout(tiny_model):
    with pytest.raises(UsageError, match=r"links\.rate_mbit_s = 0\.18 is too low for bands"):
        start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=0.18")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The limit has no margin for other streams")
def test_bands_stall_no_stream_whose_token_needs_most_of_the_gap_timeout(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=0.25", "links.failure_probability=0")
    streams = []
    for index in range(4):
        streams.append(open_stream(cluster, create_token_ids(4, index), 12, index % 3))
        cluster.run_for(2)
    check_admitted_streams(cluster, streams)


def test_copy_to_the_members_is_progress_after_a_mirror_is_replaced(tiny_model):
    """The lane slides by one column while its members need over 8.5 s more for the rows."""
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=1", "emulation.start_time_s=30")
    check_admitted_streams(cluster, [open_stream(cluster, create_token_ids(300), 2)])
