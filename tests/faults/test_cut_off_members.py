"""Link failures that cut a fixed lane's member off, as near the poles, where a satellite has two links."""

from statistics import median

import msgspec
import numpy as np
import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.lane_messages import BackupRequest
from orbitmesh.protocol.run_messages import TokenReport
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, split_experts, start_mesh

SNAPSHOT_S = 10


def cut_all_links(cluster, satellite):
    """Take the links of satellite down for one snapshot."""
    neighbors = {*cluster.context.contact_plan.get_neighbors(satellite), *cluster.nodes.stations}
    get_name = cluster.nodes.get_name
    links = tuple((get_name(satellite), get_name(neighbor)) for neighbor in sorted(neighbors))
    cluster.inject_fault(Fault(action="cut", links=links, duration_s=SNAPSHOT_S))


def start_streams(cluster, stream_count, max_tokens):
    streams = [open_stream(cluster, create_token_ids(4, seed), max_tokens) for seed in range(stream_count)]
    for stream in streams:
        stream.wait_for_tokens(10)
    return streams


def test_streams_survive_members_that_are_cut_off_in_consecutive_snapshots(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(boundaries=(0, 3, 5, 7, 10)),), "board.gflops=2")
    streams = start_streams(cluster, 3, 60)
    for member in (1, 9):
        cut_all_links(cluster, member)
        cluster.run_for(SNAPSHOT_S)
    for stream in streams:
        stream.check_reply()


@pytest.mark.parametrize("decode_mode", ["sharded", "alternate"])
def test_streams_survive_adjacent_stages_that_are_cut_off_together(tiny_model, decode_mode):
    plan = create_lane(decode_mode=decode_mode, boundaries=(0, 3, 5, 7, 10))
    cluster = start_mesh(tiny_model, (plan,), "board.gflops=2")
    streams = start_streams(cluster, 3, 60)
    for members in [(1, 2), (9, 10)]:
        for member in members:
            cut_all_links(cluster, member)
        cluster.run_for(SNAPSHOT_S)
    for stream in streams:
        stream.check_reply()


def test_backup_pins_no_memory_and_expires_after_the_member_returns(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.gflops=2")
    start_streams(cluster, 1, 100)
    pinned_bytes = cluster.sum_statuses("kv_bytes", [0])
    cut_all_links(cluster, 1)
    cluster.wait_until(lambda: cluster.sum_statuses("kv_cache_bytes", [0]), 5)
    assert cluster.sum_statuses("kv_bytes", [0]) == pinned_bytes
    cluster.wait_until(lambda: not cluster.sum_statuses("kv_cache_bytes", [0]), SNAPSHOT_S + 25)
    assert cluster.sum_statuses("kv_bytes", [0]) == pinned_bytes


@pytest.mark.parametrize("source", [RowSource("", 4, {4: (1,)}), RowSource("", 1 << 40, {2: (1,)})])
def test_backup_request_with_a_bad_index_is_dropped_and_counted(tiny_model, monkeypatch, source):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.gflops=2")
    reports = record_messages(monkeypatch, TokenReport)
    (stream,) = start_streams(cluster, 1, 15)
    network = cluster.get_node(stream.station).network
    cluster.call_node(stream.station, network.send, 0, BackupRequest(reports[0].run_id, source))
    stream.check_reply()
    assert cluster.sum_statuses("malformed_frames", [0]) == 1


def test_cut_off_member_delays_no_token_by_over_half(tiny_model):
    plan = split_experts(create_lane(boundaries=(0, 3, 5, 7, 10)))
    expert_hosts = tuple(tuple((*hosts, 20) for hosts in experts) for experts in plan.expert_hosts)
    cluster = start_mesh(
        tiny_model, (msgspec.structs.replace(plan, expert_hosts=expert_hosts),), "board.gflops=1"
    )
    (stream,) = start_streams(cluster, 1, 50)
    baseline_s = median(np.diff(stream.times))
    cut_all_links(cluster, 9)
    stream.check_reply()
    assert stream.get_max_gap() <= 1.5 * baseline_s
