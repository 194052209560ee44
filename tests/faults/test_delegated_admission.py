"""A stream that moves to another station keeps its admission, its limits and its timeouts."""

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.accounts import Account
from orbitmesh.station.generator import DRAIN_GRACE_PERIOD_S
from orbitmesh.station.streams.reply_text import ReplyDecoder
from tests.control.test_drains import count_draining_streams, set_drained_nodes
from tests.faults.test_bad_weather import LAYOUTS, cut_station, list_values, start_cut_mesh
from tests.support.mesh_client import MeshConnection, create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def limit_key(cluster, max_streams):
    for station in cluster.nodes.stations:
        cluster.get_node(station).accounts.accounts = {"key": Account("key", max_streams=max_streams)}


@LAYOUTS
@pytest.mark.parametrize("store_round_trip_ms", [50, 700])
def test_waiting_request_does_not_take_the_max_streams_slot(tiny_model, overrides, store_round_trip_ms):
    cluster = start_mesh(tiny_model, None, *overrides, f"ground.store_round_trip_ms={store_round_trip_ms}")
    limit_key(cluster, 1)
    running = open_stream(cluster, create_token_ids(20), 200, scope="key")
    running.wait_for_tokens(5)
    for phase_s in (0.1, 0.3):
        waiting = open_stream(cluster, create_token_ids(20, 1), 200, 2, scope="key")
        cluster.run_for(phase_s)
        station_index = list_values(cluster, "running_count").index(1)
        cut_station(cluster, station_index, duration_s=2)
        waiting.wait_for_end(5)
        assert waiting.error.code == "rate_limit_exceeded"
    running.check_reply()


@LAYOUTS
def test_running_flex_stream_is_not_judged_as_a_new_one(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    limit_key(cluster, 4)
    flex = open_stream(cluster, create_token_ids(20), 120, scope="key", service_tier="flex")
    flex.wait_for_tokens(3)
    for index in (1, 2):
        open_stream(cluster, create_token_ids(20, index), 900, index, scope="key").wait_for_tokens(3)
    cut_station(cluster, 0)
    flex.check_reply()


def test_congested_station_continues_a_running_stream(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(20), 60)
    stream.wait_for_tokens(3)
    for station in cluster.nodes.stations:
        cluster.get_node(station)._generator._window.has_room = lambda *_arguments: False
    cut_station(cluster, 0)
    stream.check_reply()


def test_stream_whose_unsaved_stop_string_was_discarded_finishes_at_its_first_station(tiny_model):
    cluster = start_mesh(tiny_model, None)
    first = open_stream(cluster, create_token_ids(20), 12)
    first.check_reply()
    decoder = ReplyDecoder(first.request, tiny_model.tokenizer, ())
    stop_string = "".join([decoder.add_token(token.token_id)[0] for token in first.tokens][-2:])
    stream = MeshConnection(cluster, replace(first.request, max_tokens=40, stop=(stop_string,)), 0)
    manager = cluster.get_node(stream.station).streams
    cluster.call_node(stream.station, stream.open_connection, manager.create_stream, stream.request, stream)
    stream.wait_for_tokens(3)
    cluster.inject("pause", cluster.nodes.stores[:1], 5)
    active_stream = manager._streams[stream.stream_id]
    cluster.wait_until(lambda: active_stream._has_generated_last_token, 3)
    cut_station(cluster, 0, duration_s=0.6)
    cluster.wait_until(lambda: active_stream._is_delegated, 1)
    cluster.inject("kill", cluster.nodes.stations[1:], None)
    stream.wait_for_end(15)
    assert stream.error is None and len(stream.tokens) == 12


@pytest.mark.parametrize(("has_reconnected", "expected_count"), [(False, 0), (True, 1)])
def test_abandoned_prompt_continues_only_for_a_client_that_has_reconnected(
    tiny_model, has_reconnected, expected_count
):
    cluster = start_cut_mesh(tiny_model, "board.gflops=2.5")
    stream = open_stream(cluster, create_token_ids(900), 2)
    cluster.wait_until(lambda: stream.stream_id, 3)
    if has_reconnected:
        stream.disconnect()
        stream = stream.resume(0)
        cluster.run_for(1)
    stream.disconnect()
    cluster.run_for(3)
    assert sum(list_values(cluster, "running_count")) == expected_count


@pytest.mark.parametrize("is_cut_first", [True, False])
def test_drained_station_follows_its_streams_for_the_grace_period(tiny_model, is_cut_first):
    cluster = start_mesh(tiny_model, None, *BANDS, "board.gflops=7.28")
    short, long = (open_stream(cluster, create_token_ids(5, count), count) for count in (100, 900))
    long.wait_for_tokens(1)
    if is_cut_first:
        cut_station(cluster, 0)
        cluster.run_for(1)
    set_drained_nodes(cluster, [short.station])
    drain_time = cluster.now
    cut_station(cluster, 0)
    short.check_reply()
    assert count_draining_streams(cluster) == 1
    long.wait_for_end(DRAIN_GRACE_PERIOD_S)
    assert long.error.code == "no_lane_available" and long.end_time > drain_time + DRAIN_GRACE_PERIOD_S - 1
    cluster.wait_until(lambda: not cluster.find_leaks(), 3)


def test_drain_waits_until_the_last_token_is_saved_and_sent(tiny_model):
    cluster = start_mesh(tiny_model, None, "ground.store_round_trip_ms=500")
    stream = open_stream(cluster, create_token_ids(5), 60)
    stream.wait_for_tokens(1)
    station = cluster.get_node(stream.station)
    with station.track_request():
        set_drained_nodes(cluster, [stream.station])
        stream.wait_for_end()
        assert count_draining_streams(cluster) == 1
    with station.track_request():
        assert count_draining_streams(cluster) == 0


def test_drain_counts_a_stream_whose_generation_has_ended(tiny_model):
    cluster = start_mesh(tiny_model, None, "ground.store_round_trip_ms=500")
    stream = open_stream(cluster, create_token_ids(5), 60)
    stream.wait_for_tokens(1)
    set_drained_nodes(cluster, [stream.station])
    cluster.wait_until(lambda: not count_draining_streams(cluster), 30)
    assert stream.end_time and len(stream.tokens) == 60


def test_delegated_prompts_do_not_wait_for_the_recovery_limit(tiny_model, monkeypatch):
    monkeypatch.setattr("orbitmesh.station.bands.scheduler.recovery_limit.MIN_RECOVERY_LIMIT", 1)
    cluster = start_mesh(tiny_model, None, *BANDS, "board.gflops=2.5")
    streams = [open_stream(cluster, create_token_ids(450, seed), 1) for seed in range(2)]
    cluster.wait_until(lambda: all(stream.stream_id for stream in streams), 3)
    cut_station(cluster, 0)
    for stream in streams:
        stream.check_reply()


@pytest.mark.parametrize("phase_s", [0.0, 0.25])
def test_delegated_request_within_max_streams_ends_no_flex_stream(tiny_model, phase_s):
    cluster = start_cut_mesh(tiny_model, "ground.store_round_trip_ms=300")
    limit_key(cluster, 2)
    flex = open_stream(cluster, create_token_ids(20), 900, 1, scope="key", service_tier="flex")
    flex.wait_for_tokens(3)
    cluster.run_for(1 + phase_s)
    open_stream(cluster, create_token_ids(5, 1), 20, scope="key").check_reply()
    assert flex.end_time is None
