"""Streams leave draining and polar lanes without recomputation, and endure a lane that is slow."""

from itertools import pairwise
from statistics import median

import msgspec
import pytest

from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.lane_messages import Credit, Handoff, OpenRun
from orbitmesh.station.lanes.lane_chooser import LaneChoice, LaneChooser
from tests.support.mesh_client import (
    create_token_ids,
    delay_messages,
    filter_messages,
    open_stream,
    record_messages,
)
from tests.support.mesh_cluster import create_lane, start_mesh


def start_polar_stream(checkpoint):
    """Return a cluster, and a stream that will move from lane 0 to lane 1."""
    plan = (create_lane(0), create_lane(1, first_slot=2))
    cluster = start_mesh(checkpoint, plan, "board.gflops=0.4", "emulation.start_time_s=60")
    stream = open_stream(cluster, create_token_ids(2), 400)
    stream.wait_for_tokens(1)
    return cluster, stream


def test_stream_leaves_a_draining_lane_at_once(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)), "board.weight_memory_mb=600")
    stream = open_stream(cluster, create_token_ids(20), 200)
    stream.wait_for_tokens(1)
    satellites = stream.get_satellites()
    plan = cluster.initial_plan[min(satellites) // 16]
    first, second = plan.stages
    stages = (
        msgspec.structs.replace(first, members=second.members),
        msgspec.structs.replace(second, members=first.members),
    )
    handoffs = record_messages(monkeypatch, Handoff)
    cluster.propose_lane(msgspec.structs.replace(plan, stages=stages, expert_hosts=plan.expert_hosts[::-1]))
    cluster.wait_until(lambda: cluster.get_node(stream.station).get_status()["draining_lanes"], 5)
    cluster.wait_until(lambda: satellites.isdisjoint(stream.get_satellites()), 2)
    stream.check_reply()
    assert stream.get_max_gap() < 1
    assert not any(handoff.header.is_prefill for handoff in handoffs)


def test_stream_leaves_a_lane_before_it_crosses_the_pole(tiny_model, monkeypatch):
    """Lane 1 is polar when the stream starts, and lane 0 when it ends."""
    cluster, stream = start_polar_stream(tiny_model)
    plan = cluster.initial_plan
    handoffs = record_messages(monkeypatch, Handoff)
    stream.wait_for_end(1000)
    stream.check_reply()
    assert not cluster.context.contact_plan.is_scheduled(1, 9, stream.times[-20])
    assert stream.get_satellites(1) == plan[0].stage_indexes.keys()
    assert stream.get_satellites() == plan[1].stage_indexes.keys()
    assert cluster.sum_statuses("solo_pass_total", cluster.nodes.satellites) == 0
    assert not any(handoff.header.is_prefill for handoff in handoffs)


def test_lane_that_is_slower_than_its_forecast_does_not_livelock(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(decode_mode="alternate", boundaries=(0, 3, 5, 7, 9, 10)),))
    stream = open_stream(cluster, create_token_ids(4), 20)
    stream.wait_for_tokens(2)

    def delay_handoff(network, destination, message) -> bool:
        if isinstance(message, Handoff):
            cluster.call_at(
                cluster.now + 0.3, cluster.call_node, network._node_id, send, network, destination, message
            )
        return not isinstance(message, Handoff)

    send = filter_messages(monkeypatch, delay_handoff)
    stream.check_reply()
    assert stream.get_max_gap() > 1.5


def test_migration_with_a_slow_copy_needs_no_restart(tiny_model, monkeypatch):
    """Both members of the first stage wait for the newest rows for longer than a partner is trusted."""
    cluster, stream = start_polar_stream(tiny_model)

    delay_messages(monkeypatch, cluster, RowsReply, 0.85)
    stream.wait_for_end(1000)
    stream.check_reply()
    status = cluster.get_node(stream.station).get_status()
    assert status["stream_migration_total"] > 0
    assert "restart_total" not in status


def test_handover_does_not_wait_for_the_station(tiny_model, monkeypatch):
    cluster, stream = start_polar_stream(tiny_model)
    requests = record_messages(monkeypatch, OpenRun)
    stream.wait_for_end(1000)
    stream.check_reply()
    assert cluster.get_node(stream.station).get_status()["stream_migration_total"] == 1
    assert all(request.start_position is None for request in requests)
    assert stream.get_max_gap() < median(b - a for a, b in pairwise(stream.times)) + 0.1


@pytest.mark.parametrize("uninformed_members", [(1, 9), (1,), (9,)])
def test_head_members_that_miss_the_handover_cost_no_restart(tiny_model, monkeypatch, uninformed_members):
    cluster, stream = start_polar_stream(tiny_model)
    successor_ids = []

    def drop_first_successor(_network, destination, message) -> bool:
        if not (isinstance(message, Credit) and message.successor):
            return True
        successor_ids.append(message.successor.run_id)
        return destination not in uninformed_members or message.successor.run_id != successor_ids[0]

    filter_messages(monkeypatch, drop_first_successor)
    stream.wait_for_end(1000)
    stream.check_reply()
    status = cluster.get_node(stream.station).get_status()
    assert status["stream_migration_total"] == 1
    assert "restart_total" not in status


def test_lost_handover_restarts_on_the_old_lane(tiny_model, monkeypatch):
    cluster, stream = start_polar_stream(tiny_model)
    lost_handoffs = []

    def drop_first_handover(network, destination, message) -> bool:
        is_handover = isinstance(message, Handoff) and network._node_id < 16 <= destination
        if is_handover and len(lost_handoffs) < 2:
            lost_handoffs.append(message)
            return False
        return True

    filter_messages(monkeypatch, drop_first_handover)
    stream.wait_for_end(1000)
    stream.check_reply()
    status = cluster.get_node(stream.station).get_status()
    assert (status["restart_total"], status["stream_migration_total"]) == (1, 1)


def test_stream_is_not_handed_to_a_lane_whose_copy_failed(tiny_model, monkeypatch):
    cluster, stream = start_polar_stream(tiny_model)
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, RowsReply))
    stream.wait_for_end(1000)
    stream.check_reply()
    assert "restart_total" not in cluster.get_node(stream.station).get_status()


def test_few_streams_leave_a_crowded_lane_at_once(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)), "board.gflops=2")
    with monkeypatch.context() as patch:
        patch.setattr(LaneChooser, "can_admit", lambda *_: True)
        patch.setattr(LaneChooser, "choose_lane", lambda *_: LaneChoice(0, is_prefill_only=False))
        streams = [open_stream(cluster, create_token_ids(1, seed), 200) for seed in range(10)]
        streams[-1].wait_for_tokens(1, 5)
    delay_messages(monkeypatch, cluster, RowsReply, 0.8)
    moving_counts = []
    for _ in range(125):
        cluster.run_for(0.2)
        moved_count = cluster.sum_statuses("stream_migration_total", cluster.nodes.stations)
        moving_counts.append(cluster.sum_statuses("run_count", [16]) - moved_count)
    assert moved_count >= 4
    assert max(moving_counts) <= 2
