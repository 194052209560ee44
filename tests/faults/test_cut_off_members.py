"""Link failures that cut a fixed lane's member off, as near the poles, where a satellite has two links."""

from statistics import median

import msgspec
import numpy as np
import pytest

from orbitmesh.emulation.faults import Fault
from tests.support.mesh_client import create_token_ids, open_stream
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Rows have one copy while a member is absent")
def test_streams_survive_members_that_are_cut_off_in_consecutive_snapshots(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(boundaries=(0, 3, 5, 7, 10)),), "board.gflops=2")
    streams = start_streams(cluster, 3, 60)
    for member in (1, 9):
        cut_all_links(cluster, member)
        cluster.run_for(SNAPSHOT_S)
    for stream in streams:
        stream.check_reply()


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
