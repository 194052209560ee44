"""A lane whose members each hold half of their stage's experts."""

import msgspec
import numpy as np
import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.kv_messages import Mirror
from orbitmesh.protocol.lane_messages import ExpertRequest, OpenRun
from orbitmesh.routing.network import Network
from orbitmesh.satellite.lanes import state
from orbitmesh.satellite.lanes.executor import DECODE_CHECK_INTERVAL_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import MeshCluster, create_lane, split_experts, start_mesh

MEMBERS = (0, 8, 1, 9)


@pytest.fixture
def cluster(tiny_model) -> MeshCluster:
    return start_mesh(tiny_model, (split_experts(create_lane()),))


def test_chunk_sends_one_request_to_each_host(cluster, monkeypatch):
    requests = record_messages(monkeypatch, ExpertRequest)
    open_stream(cluster, create_token_ids(16), 1).check_reply()
    assert max(len(request.experts) for request in requests) > 2
    assert len(requests) <= 4 * 4, "4 chunks pass through 4 layers"


def test_pair_without_its_link_stays_sharded(cluster, monkeypatch):
    stream = open_stream(cluster, create_token_ids(8), 40)
    stream.wait_for_tokens(3)
    requests, mirrors = (record_messages(monkeypatch, item) for item in (ExpertRequest, Mirror))
    cluster.inject_fault(Fault(action="cut", links=[("sat-00-00", "sat-01-00")], duration_s=None))
    stream.wait_for_tokens(20)
    assert not cluster.get_node(0).network.is_link_usable(8)
    assert (requests, mirrors) == ([], [])
    stream.check_reply()


@pytest.mark.parametrize("member", [0, 8])
def test_members_that_disagree_about_their_link_need_no_timeout(cluster, monkeypatch, member):
    is_link_usable = Network.is_link_usable
    monkeypatch.setattr(
        Network,
        "is_link_usable",
        lambda network, neighbor: network._node_id != member and is_link_usable(network, neighbor),
    )
    open_stream(cluster, create_token_ids(8), 30).check_reply()
    assert cluster.sum_statuses("solo_pass_total", MEMBERS) == 0


def test_member_that_was_cut_off_does_not_delay_its_partner(tiny_model, monkeypatch):
    plan = split_experts(create_lane())
    expert_hosts = tuple(tuple((*hosts, 2) for hosts in experts) for experts in plan.expert_hosts)
    cluster = start_mesh(tiny_model, (msgspec.structs.replace(plan, expert_hosts=expert_hosts),))
    stream = open_stream(cluster, create_token_ids(8), 40)
    stream.wait_for_tokens(3)
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, OpenRun))
    cluster.inject("isolate", [9], 2)
    cluster.run_for(1.9)
    token_count = len(stream.tokens)
    stream.check_reply()
    gaps = np.diff(stream.times)
    assert max(gaps[token_count - 1 :]) < min(gaps) + DECODE_CHECK_INTERVAL_S


def test_long_lane_acknowledges_last_shares_with_the_next_pass(tiny_model, monkeypatch):
    def count_acknowledgements():
        cluster = start_mesh(tiny_model, (split_experts(create_lane()),))
        for stream in [open_stream(cluster, create_token_ids(1, seed), 40) for seed in range(2)]:
            stream.check_reply()
        assert cluster.sum_statuses("retransmitted_frames", MEMBERS) == 0
        return cluster.sum_statuses("acknowledgement_frames", MEMBERS)

    short_lane_count = count_acknowledgements()
    monkeypatch.setattr(state, "MAX_SHORT_LANE_STAGE_COUNT", 1)
    assert count_acknowledgements() < 0.8 * short_lane_count


def test_long_lane_repairs_lost_shares(tiny_model, monkeypatch):
    monkeypatch.setattr(state, "MAX_SHORT_LANE_STAGE_COUNT", 1)
    cluster = start_mesh(tiny_model, (split_experts(create_lane()),), "links.frame_loss_probability=0.02")
    open_stream(cluster, create_token_ids(1), 100).check_reply()
    assert cluster.sum_statuses("retransmitted_frames", MEMBERS) > 10
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations) == 0
