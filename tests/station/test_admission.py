"""Overload is refused explicitly, running streams keep their latency, and no station starves."""

import pytest

from orbitmesh.protocol.kv_messages import RowsRequest
from orbitmesh.protocol.lane_messages import OpenRun, RunOpened
from orbitmesh.station.lanes.lane_chooser import LaneChooser
from tests.support.mesh_client import create_token_ids, delay_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, create_lane, start_mesh

SLOW_BOARD = "board.gflops=2"


def test_overload_is_refused_within_10_s(tiny_model):
    cluster = start_mesh(tiny_model, None, SLOW_BOARD)
    first_stream = open_stream(cluster, create_token_ids(4), 60)
    first_stream.wait_for_tokens(10)
    unloaded_gap_s = first_stream.get_max_gap()
    streams = []
    for seed in range(300):
        streams.append(open_stream(cluster, create_token_ids(4, seed), 30, seed % 3))
        cluster.run_for(0.01)
    cluster.run_until(streams[0].open_time + 10)
    refused_streams = [stream for stream in streams if stream.stream_id is None]
    assert 0 < len(refused_streams) < len(streams)
    assert {stream.error and stream.error.code for stream in refused_streams} == {"overloaded"}
    first_stream.check_reply()
    assert first_stream.get_max_gap() < 3 * unloaded_gap_s
    for stream in streams:
        if stream.stream_id:
            stream.check_reply()
    cluster.wait_until(lambda: not cluster.find_leaks(), 5)
    open_stream(cluster, create_token_ids(4), 3).check_reply()


def test_overloaded_station_does_not_starve_another(tiny_model):
    cluster = start_mesh(tiny_model, None, SLOW_BOARD)
    busy_streams, other_streams = [], []
    for second in range(14):
        busy_streams += [open_stream(cluster, create_token_ids(2, 10 * second + i), 200) for i in range(10)]
        if second in (7, 13):
            other_streams.append(open_stream(cluster, create_token_ids(3, second), 5, 1))
        cluster.run_for(1)
    assert sum(stream.error is not None for stream in busy_streams) > 50
    for stream in other_streams:
        stream.check_reply()


def test_station_without_a_link_refuses_within_10_s(tiny_model):
    cluster = start_mesh(tiny_model, None)
    cluster.inject("kill", cluster.nodes.satellites)
    stream = open_stream(cluster, create_token_ids(4), 5)
    stream.wait_for_end(10)
    assert stream.error.code in ("no_lane_available", "generation_stalled")


def set_host_lateness(cluster, lateness_s):
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].lateness_s = lateness_s


def count_admitted_streams(cluster, stream_count):
    streams = [open_stream(cluster, create_token_ids(2, seed), 400) for seed in range(stream_count)]
    cluster.run_for(3.5)
    refused_streams = [stream for stream in streams if stream.stream_id is None]
    assert all("short of CPU" in stream.error.message for stream in refused_streams)
    return stream_count - len(refused_streams)


def test_late_hosts_close_admission_which_then_reopens_slowly(tiny_model):
    cluster = start_mesh(tiny_model, None, SLOW_BOARD)
    assert count_admitted_streams(cluster, 3) == 3
    set_host_lateness(cluster, 0.1)
    cluster.run_for(2.5)
    assert count_admitted_streams(cluster, 2) == 0
    set_host_lateness(cluster, 0.002)
    cluster.run_for(2.5)
    assert 0 < count_admitted_streams(cluster, 6) < 6
    cluster.run_for(8)
    assert count_admitted_streams(cluster, 2) == 2


@pytest.mark.parametrize(
    ("lateness_s", "stream_count", "error_code"),
    [(0.0, 4, None), (0.1, 3, None), (0.1, 4, "overloaded")],
)
@pytest.mark.parametrize("pause_s", [4, 30])
def test_late_hosts_shed_a_stream_that_lost_its_lane(
    tiny_model, pause_s, lateness_s, stream_count, error_code
):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)))
    streams = [open_stream(cluster, create_token_ids(2, seed), 100) for seed in range(stream_count)]
    streams[-1].wait_for_tokens(1)
    set_host_lateness(cluster, lateness_s)
    streams[0].wait_for_tokens(12)
    cluster.inject(
        "pause", cluster.initial_plan[min(streams[0].get_satellites()) // 16].stages[1].members, pause_s
    )
    streams[0].wait_for_end(60)
    assert (streams[0].error and streams[0].error.code) == error_code


def test_late_hosts_shed_only_the_streams_beyond_the_first_three(tiny_model, monkeypatch):
    monkeypatch.setattr(LaneChooser, "can_admit", lambda *_: True)
    cluster = start_mesh(tiny_model, (create_lane(),), "board.gflops=100")
    streams = [open_stream(cluster, create_token_ids(2, seed), 200) for seed in range(5)]
    streams[-1].wait_for_tokens(1)
    set_host_lateness(cluster, 0.1)
    cluster.run_for(2.5)
    cluster.inject("kill", [1, 9], 1)
    for stream in streams:
        stream.wait_for_end()
    assert [stream.error.code for stream in streams if stream.error] == ["overloaded"] * 2


def test_congested_station_follows_a_new_epoch(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(2), 200)
    set_host_lateness(cluster, 0.013)
    cluster.wait_until(lambda: cluster.sum_statuses("is_host_congested", [stream.station]), 5)
    cluster.propose_lane(create_lane(chunk_size=2))
    stream.check_reply()
    assert stream.tokens[-1].epoch > stream.tokens[0].epoch


@pytest.mark.parametrize(("lateness_s", "range_count"), [(0.0, 14), (0.1, 1)])
def test_late_satellite_copies_one_chunk_at_a_time(tiny_model, monkeypatch, lateness_s, range_count):
    cluster = start_mesh(tiny_model, (create_lane(0),))
    stream = open_stream(cluster, create_token_ids(100), 150)
    stream.wait_for_tokens(1)
    set_host_lateness(cluster, lateness_s)
    requests = record_messages(monkeypatch, RowsRequest)
    cluster.inject("kill", [0], 1)
    cluster.run_for(1.1)
    set_host_lateness(cluster, lateness_s)
    stream.check_reply()
    assert max(len(request.ranges) for request in requests) == range_count


def test_resume_is_admitted_before_new_requests(tiny_model):
    cluster = start_mesh(tiny_model, None, SLOW_BOARD)
    stream = open_stream(cluster, create_token_ids(2), 400)
    stream.wait_for_tokens(2)
    cluster.inject("kill", [stream.station], 0.5)
    cluster.run_for(2)
    new_streams = [open_stream(cluster, create_token_ids(1, seed), 400) for seed in range(150)]
    cluster.run_for(0.1)
    assert new_streams[-1].error.code == "overloaded"
    stream.resume(0).wait_for_tokens(len(stream.tokens) + 10)


def test_late_satellites_slow_prompts_and_not_tokens(tiny_model):
    first_token_delays, gaps = [], []
    for lateness_s in (0.0, 0.012):
        cluster = start_mesh(tiny_model, (create_lane(),))
        set_host_lateness(cluster, lateness_s)
        stream = open_stream(cluster, create_token_ids(40), 10)
        stream.check_reply()
        first_token_delays.append(stream.times[0] - stream.open_time)
        gaps.append(stream.get_max_gap())
    assert first_token_delays[1] > 2 * first_token_delays[0]
    assert gaps[1] == pytest.approx(gaps[0], abs=0.01)


@pytest.mark.parametrize(("lateness_s", "is_repeated"), [(0.0, True), (0.1, False)])
def test_late_hosts_get_one_request_to_open_a_run(tiny_model, monkeypatch, lateness_s, is_repeated):
    cluster = start_mesh(tiny_model, (create_lane(),))
    set_host_lateness(cluster, lateness_s)
    open_stream(cluster, create_token_ids(2), 400)
    cluster.run_for(2.5)
    delay_messages(monkeypatch, cluster, RunOpened, 2.5)
    requests = record_messages(monkeypatch, OpenRun)
    stream = open_stream(cluster, create_token_ids(2, 1), 3)
    stream.wait_for_end()
    assert (sum(request.start_position is None for request in requests) > 4) == is_repeated
    assert (stream.error is not None) == is_repeated


def test_silence_ends_congestion_only_in_an_idle_station(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),))
    set_host_lateness(cluster, 0.1)
    stream = open_stream(cluster, create_token_ids(2), 400)
    cluster.run_for(2.5)
    cluster.inject("pause", [0, 8, 1, 9])
    cluster.run_for(5)
    assert cluster.sum_statuses("is_host_congested", [stream.station])
    stream.wait_for_end()
    cluster.run_for(2.5)
    assert not cluster.sum_statuses("is_host_congested", [stream.station])


@pytest.mark.parametrize(("late_s", "calm_s"), [(1.5, 1), (4, 25)])
def test_short_congestion_leaves_no_lasting_limit(tiny_model, late_s, calm_s):
    cluster = start_mesh(tiny_model, None, *BANDS)
    open_stream(cluster, create_token_ids(2), 1000).wait_for_tokens(1)
    cluster.run_until(1.68)  # The phase within the station's updates must not depend on the first token.
    set_host_lateness(cluster, 0.1)
    cluster.run_for(late_s)
    assert cluster.sum_statuses("is_host_congested", cluster.nodes.stations)
    set_host_lateness(cluster, 0.0)
    cluster.run_for(calm_s)
    assert count_admitted_streams(cluster, 20) == 20
