"""A station without a working link serves its clients through other stations."""

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.run_messages import PrefillProgress, TokenReport
from orbitmesh.protocol.stream_messages import GenerationRequest
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh

LAYOUTS = pytest.mark.parametrize("overrides", [(), BANDS], ids=["lanes", "bands"])


def cut_station(cluster, index, duration_s=None):
    name = cluster.nodes.get_name(cluster.nodes.stations[index])
    cluster.inject_fault(Fault(action="cut", nodes=[name], duration_s=duration_s))


def list_values(cluster, key):
    return [status[key] for status in cluster.get_statuses(cluster.nodes.stations).values()]


def start_cut_mesh(checkpoint, *overrides):
    cluster = start_mesh(checkpoint, None, *overrides)
    cut_station(cluster, 0)
    cluster.wait_until(lambda: list_values(cluster, "is_delegating")[0], 1)
    return cluster


@LAYOUTS
@pytest.mark.parametrize("station_index", [0, 2], ids=["other", "scheduler"])
def test_running_streams_spread_over_the_others_and_stay_there(
    tiny_model, monkeypatch, overrides, station_index
):
    monkeypatch.setattr("orbitmesh.station.link_outage.STREAM_COST_S", 1.0)
    cluster = start_mesh(tiny_model, None, *overrides)
    streams = [open_stream(cluster, create_token_ids(20, seed), 200, station_index) for seed in range(2)]
    for stream in streams:
        stream.wait_for_tokens(5)
    cut_station(cluster, station_index, duration_s=3)
    expected_counts = [int(index != station_index) for index in range(3)]
    cluster.wait_until(lambda: list_values(cluster, "running_count") == expected_counts, 1.5)
    cluster.wait_until(lambda: not any(list_values(cluster, "is_delegating")), 6)
    cluster.run_until(cluster.now + 1)
    assert list_values(cluster, "running_count") == expected_counts
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < 1.5
    assert sum(list_values(cluster, "saved_token_count")) == 400
    cluster.wait_until(lambda: not cluster.find_leaks(), 3)
    open_stream(cluster, create_token_ids(5), 400, station_index).wait_for_tokens(1)
    assert list_values(cluster, "running_count")[station_index] == 1


@LAYOUTS
def test_new_stream_and_resume_finish_and_a_disconnect_stops_the_generation(tiny_model, overrides):
    cluster = start_cut_mesh(tiny_model, *overrides)
    stream = open_stream(cluster, create_token_ids(20), 100)
    stream.wait_for_tokens(5)
    stream.disconnect()
    cluster.wait_until(lambda: not cluster.find_leaks(), 1)
    stream.resume(0).check_reply()
    assert list_values(cluster, "saved_token_count")[0] == 0


def test_deletion_ends_the_other_stations_generation(tiny_model):
    cluster = start_cut_mesh(tiny_model)
    stream = open_stream(cluster, create_token_ids(20), 900)
    stream.wait_for_tokens(5)
    delete_stream = cluster.get_node(stream.station).streams.delete_stream
    cluster.call_node(stream.station, delete_stream, stream.stream_id, "", lambda _error: None)
    cluster.wait_until(lambda: stream.end_time and not cluster.find_leaks(), 1)
    assert stream.error is None and len(stream.tokens) < 50


@pytest.mark.parametrize("action", ["kill", "cut"])
def test_stream_survives_the_loss_of_its_second_station(tiny_model, action):
    cluster = start_cut_mesh(tiny_model, *BANDS)
    stream = open_stream(cluster, create_token_ids(20), 60)
    stream.wait_for_tokens(5)
    station = cluster.nodes.stations[list_values(cluster, "running_count").index(1)]
    cluster.inject_fault(Fault(action=action, nodes=[cluster.nodes.get_name(station)]))
    stream.check_reply()


def test_health_and_refusals_depend_on_the_other_stations(tiny_model):
    cluster = start_cut_mesh(tiny_model)
    station = cluster.get_node(cluster.nodes.stations[0])
    assert station.can_serve()
    cut_station(cluster, 1)
    cut_station(cluster, 2)
    stream = open_stream(cluster, create_token_ids(20), 10)
    cluster.wait_until(lambda: not station.can_serve(), 3)
    assert "no other station can generate" in station.find_unavailable_reason()
    stream.wait_for_end(10)
    assert stream.error.code == "no_lane_available"


def test_other_stations_refusal_precedes_the_start_of_the_stream(tiny_model):
    cluster = start_cut_mesh(tiny_model)
    for station in cluster.nodes.stations[1:]:
        cluster.get_node(station)._generator._window.has_room = lambda *_arguments: False
    stream = open_stream(cluster, create_token_ids(20), 10)
    stream.wait_for_end(4)
    assert (stream.error.code, stream.stream_id) == ("overloaded", None)


@pytest.mark.parametrize(("pause_s", "error_code"), [(5, None), (13, "generation_stalled")])
def test_stream_that_every_station_returns_waits_for_its_own_link(tiny_model, pause_s, error_code):
    cluster = start_mesh(tiny_model, None, *BANDS)
    streams = [open_stream(cluster, create_token_ids(2, seed), 40) for seed in range(6)]
    streams[-1].wait_for_tokens(5)
    cluster.inject("pause", cluster.nodes.satellites, pause_s)
    cluster.wait_until(lambda: list_values(cluster, "is_delegating")[0], 3)
    for stream in streams:
        stream.wait_for_end()
    assert {stream.error and stream.error.code for stream in streams} == {error_code}


def test_lost_requests_end_in_an_error_after_each_station_was_asked(tiny_model, monkeypatch):
    cluster = start_cut_mesh(tiny_model)
    filter_messages(
        monkeypatch, lambda _network, _station, message: not isinstance(message, GenerationRequest)
    )
    requests = record_messages(monkeypatch, GenerationRequest)
    stream = open_stream(cluster, create_token_ids(20), 10)
    stream.wait_for_end(6)
    assert (stream.error.code, len(requests)) == ("no_lane_available", 2)


@LAYOUTS
def test_station_that_sees_only_lost_satellites_keeps_serving(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    stream = open_stream(cluster, create_token_ids(20), 80, station_index=2)
    stream.wait_for_tokens(5)
    gateways = cluster.get_node(stream.station).network.list_usable_neighbors()
    cluster.inject_fault(Fault(action="kill", nodes=list(map(cluster.nodes.get_name, gateways))))
    stream.check_reply()
    assert list_values(cluster, "is_delegating")[2]


def test_key_limit_counts_each_stream_once(tiny_model):
    cluster = start_mesh(tiny_model, None)
    for station in cluster.nodes.stations:
        cluster.get_node(station).accounts.accounts = {"key": Account("key", max_streams=2)}
    running = open_stream(cluster, create_token_ids(20), 900, scope="key")
    running.wait_for_tokens(5)
    cut_station(cluster, 0)
    cluster.run_until(cluster.now + 2)
    admitted, refused = (open_stream(cluster, create_token_ids(20), 900, scope="key") for _ in range(2))
    refused.wait_for_end(4)
    assert (refused.error.code, refused.stream_id) == ("rate_limit_exceeded", None)
    assert admitted.tokens and not (admitted.end_time or running.end_time)


def test_resumes_inherit_the_slots_of_a_lost_station(tiny_model):
    def get_lanes(stations):
        streams = (item for status in cluster.get_statuses(stations).values() for item in status["streams"])
        return {item["id"]: item["lane"] for item in streams if item["state"] == "decoding"}

    cluster = start_mesh(tiny_model, None, *BANDS)
    streams = [open_stream(cluster, create_token_ids(20, seed), 200) for seed in range(8)]
    for stream in streams:
        stream.wait_for_tokens(3)
    expected_lanes = get_lanes(cluster.nodes.stations[:1])
    cut_station(cluster, 0)
    cluster.wait_until(lambda: len(get_lanes(cluster.nodes.stations[1:])) == len(streams), 2)
    assert get_lanes(cluster.nodes.stations[1:]) == expected_lanes


def test_stalled_first_prefill_fails_within_10_s_across_a_delegation(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None)
    filter_messages(
        monkeypatch, lambda _network, _node, message: not isinstance(message, PrefillProgress | TokenReport)
    )
    stream = open_stream(cluster, create_token_ids(20), 10)
    cluster.run_until(cluster.now + 6)
    cut_station(cluster, 0)
    stream.wait_for_end(4)


@LAYOUTS
def test_delegated_first_prefill_that_advances_outlasts_10_s(tiny_model, overrides):
    cluster = start_cut_mesh(tiny_model, *overrides, "board.gflops=2.5")
    stream, start_time = open_stream(cluster, create_token_ids(900), 2), cluster.now
    stream.wait_for_end(120)
    stream.check_reply()
    assert cluster.now > start_time + 15
