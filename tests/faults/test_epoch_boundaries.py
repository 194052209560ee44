"""A lane commits a new epoch while a token is held at each boundary between its layers."""

import msgspec
import pytest

from orbitmesh.protocol.lane_messages import ExpertReply, ExpertRequest, Handoff
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, start_mesh

OVERRIDES = ("cost_model.expert_size=64", "board.gflops=2")
"""Small experts move quickly."""
HOLD_TIMEOUT_S = 6.0
"""Replaces the margin of the decode timeout, so that the station does not restart a held pass."""
HELD_POSITION = 4
OLD_HOST, NEW_HOST = 17, 19


def create_plan(expert_host: int):
    """Return a lane with one stage per layer, whose even experts are only on expert_host."""
    plan = create_lane(boundaries=(0, 3, 5, 7, 9, 10), chunk_size=1)
    expert_hosts = tuple(
        tuple(hosts if expert % 2 else (expert_host,) for expert, hosts in enumerate(experts))
        for experts in plan.expert_hosts
    )
    return msgspec.structs.replace(plan, expert_hosts=expert_hosts)


@pytest.mark.parametrize("stale_node", [None, "member", "stage"])
@pytest.mark.parametrize("stage_index", range(5))
def test_token_has_one_epoch_when_the_epoch_changes(tiny_model, monkeypatch, stage_index, stale_node):
    """Stale members are paused from the commit, and then continue with the old epoch's pass."""
    monkeypatch.setattr("orbitmesh.station.stall_detector.DECODE_STALL_MARGIN_S", HOLD_TIMEOUT_S)
    cluster = start_mesh(tiny_model, (create_plan(OLD_HOST),), *OVERRIDES)
    members = cluster.initial_plan[0].stages[stage_index].members
    held_handoffs, is_released = [], False

    def hold_handoff(network, destination, message) -> bool:
        is_target = isinstance(message, Handoff) and message.header.position == HELD_POSITION
        if is_released or not is_target or destination not in members:
            return True
        held_handoffs.append((network, destination, message))
        return False

    send = filter_messages(monkeypatch, hold_handoff)
    stream = open_stream(cluster, create_token_ids(2), 14)
    cluster.wait_until(lambda: held_handoffs, 60)
    cluster.propose_lane(create_plan(NEW_HOST))
    cluster.wait_until(lambda: cluster.get_current_plan()[0].epoch > 1, 10)
    cluster.wait_until(lambda: cluster.get_node(stream.station).get_status()["epoch"] > 1, 1)
    assert len(stream.tokens) == HELD_POSITION - 1
    stale_members = {None: (), "member": members[:1], "stage": members}[stale_node]
    if stale_members:
        cluster.inject("pause", stale_members, 15)
    is_released = True
    for network, destination, message in held_handoffs:
        cluster.call_node(network._node_id, send, network, destination, message)
    stream.wait_for_end()
    if stale_node == "stage":
        assert stream.error.code == "generation_stalled"
        cluster.run_for(10)
        stream = stream.resume(1)
    stream.check_reply()
    epochs = [token.epoch for token in stream.tokens]
    assert epochs == sorted(epochs) and epochs[0] == 1 < epochs[-1]
    assert stale_node == "stage" or epochs[HELD_POSITION - 1] == 1
    assert any(NEW_HOST in stream.get_satellites(index) for index in range(len(epochs)))


def test_former_host_rejects_a_request_of_a_retired_epoch(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_plan(OLD_HOST),), *OVERRIDES)
    requests = record_messages(monkeypatch, ExpertRequest)
    open_stream(cluster, create_token_ids(2), 2).check_reply()
    replies = record_messages(monkeypatch, ExpertReply)

    def is_request_served() -> bool:
        cluster.call_node(0, cluster.get_node(0).network.send, OLD_HOST, requests[0])
        cluster.run_for(1)
        return replies.pop().row_count > 0

    assert is_request_served()
    cluster.propose_lane(create_plan(NEW_HOST))
    cluster.wait_until(lambda: not cluster.sum_statuses("block_count", [OLD_HOST]), 30)
    assert not is_request_served()
