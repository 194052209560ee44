"""All hosts are short of CPU time. Admitted streams slow down in proportion, and none fails."""

import math
from itertools import pairwise

import pytest

from orbitmesh.protocol.decode_messages import ShareRequest
from orbitmesh.protocol.kv_messages import RowsReply, RowsRequest
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.protocol.timeouts import MAX_PAUSE_S, PAUSE_SPREAD
from orbitmesh.station.admission.congestion_window import MIN_SIZE
from tests.support.host_cpus import HostCpus
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


def start_streams(checkpoint, stream_count, max_tokens, **options):
    cluster = start_mesh(checkpoint, None, *BANDS, **options)
    streams = [open_stream(cluster, create_token_ids(2, seed), max_tokens) for seed in range(stream_count)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 10)
    return cluster, streams


def set_pause(cluster, get_pause_s):
    for satellite in cluster.nodes.satellites:
        if environment := cluster._environments[satellite]:
            environment.pause_s = get_pause_s(satellite)


def count_restarts(cluster):
    return cluster.sum_statuses("restart_total", cluster.nodes.stations)


def count_tokens(streams, start_time, end_time):
    return sum(start_time <= time < end_time for stream in streams for time in stream.times)


@pytest.mark.parametrize(
    "cpu_share",
    [
        0.2,
        pytest.param(
            0.01, marks=pytest.mark.xfail(strict=True, reason="journal/bugs/severe-cpu-shortage.md")
        ),
    ],
)
def test_output_follows_the_cpu_time_and_returns_with_it(tiny_model, cpu_share):
    cluster, streams = start_streams(tiny_model, 12, 700, check_pieces=False)
    host = HostCpus(cluster, [cluster.nodes.satellites]).hosts[0]
    cluster.run_for(1)
    start_time, normal_rate = cluster.now, count_tokens(streams, cluster.now - 1, cluster.now)
    host.core_count = cpu_share * host.cpu_time_s
    cluster.run_for(14)
    assert count_tokens(streams, start_time + 5, start_time + 14) / 9 > 2 / 3 * cpu_share * normal_rate
    host.core_count = math.inf
    cluster.run_for(4)
    assert count_tokens(streams, cluster.now - 1, cluster.now) > 0.9 * normal_rate
    assert not any(stream.error for stream in streams)


def test_longest_pause_causes_no_timeout(tiny_model, monkeypatch):
    cluster, streams = start_streams(tiny_model, 4, 30)
    requests, start_time = record_messages(monkeypatch, ShareRequest), cluster.now
    set_pause(cluster, lambda _satellite: MAX_PAUSE_S)
    cluster.run_for(16)
    for stream in streams:
        gaps_s = [later - earlier for earlier, later in pairwise(stream.times) if earlier > start_time + 0.2]
        assert gaps_s == pytest.approx([MAX_PAUSE_S] * len(gaps_s), rel=PAUSE_SPREAD + 0.05) and gaps_s
    set_pause(cluster, lambda _satellite: 0.0)
    for stream in streams:
        stream.check_reply()
    assert not requests and not count_restarts(cluster)


def test_members_with_different_pauses_start_together(tiny_model, monkeypatch):
    cluster, streams = start_streams(tiny_model, 4, 15)
    requests, slot_count = record_messages(monkeypatch, ShareRequest), len(cluster.nodes.satellites) // 9
    set_pause(cluster, lambda satellite: 3.0 if satellite // slot_count % 2 else 0.5)
    for stream in streams:
        stream.check_reply()
        assert 0.3 < stream.get_max_gap() < 1
    assert not requests


def test_stream_moves_during_a_pause_that_outlasts_its_old_members(tiny_model):
    cluster, (stream,) = start_streams(tiny_model, 1, 12)
    set_pause(cluster, lambda _satellite: MAX_PAUSE_S)
    stream.wait_for_tokens(len(stream.tokens) + 2)
    drained = stream.get_satellites()
    cluster.write_drains(drained, 1)
    stream.check_reply()
    assert stream.get_satellites().isdisjoint(drained) and not count_restarts(cluster)


def test_pausing_hosts_admit_resumes_and_no_new_streams(tiny_model):
    cluster, (first, *_) = start_streams(tiny_model, MIN_SIZE + 2, 400)
    set_pause(cluster, lambda _satellite: 1.0)
    cluster.run_for(3)
    refused = open_stream(cluster, create_token_ids(2, 99), 5)
    first.disconnect()
    refused.wait_for_end()
    assert refused.error.code == "overloaded"
    first.resume(0).wait_for_tokens(len(first.tokens) + 5, 10)


def test_stations_report_less_often_while_their_host_pauses(tiny_model, monkeypatch):
    cluster, _ = start_streams(tiny_model, 1, 400)
    backend = cluster.get_node(cluster.nodes.stations[0])._generator._backend
    cluster._environments[cluster.nodes.stations[0]].pause_s = MAX_PAUSE_S
    cluster.run_for(0.5)
    reports = record_messages(monkeypatch, StationRequirements)
    for _ in range(40):
        cluster.call_node(cluster.nodes.stations[0], backend._report_change, 0, ())
        cluster.run_for(0.05)
    assert len(reports) < 25  # Of all stations, which also answer each heartbeat.


@pytest.mark.parametrize(("reply_delay_s", "is_repeated"), [(0.0, True), (0.5, False)])
def test_copy_repeats_no_request_while_replies_wait_for_the_host(
    tiny_model, monkeypatch, reply_delay_s, is_repeated
):
    cluster = start_mesh(tiny_model, None, *BANDS)
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, RowsReply))
    requests = record_messages(monkeypatch, RowsRequest)
    open_stream(cluster, create_token_ids(20), 5)
    cluster.wait_until(lambda: requests, 5)
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].reply_delay_s = reply_delay_s
    cluster.run_for(4.5)
    assert any(part.is_probe for item in requests for part in item.ranges) == is_repeated
