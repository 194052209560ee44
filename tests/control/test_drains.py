"""Streams leave drained satellites and stations, which can then stop without any effect on them."""

import pytest

from orbitmesh.station.generator import DRAIN_GRACE_PERIOD_S
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh

LANES = ("service.layout=lanes", "board.gflops=7.28")


def set_drained_nodes(cluster, nodes, revision=1):
    cluster.write_drains(nodes, revision)
    stations = cluster.nodes.stations
    cluster.wait_until(
        lambda: all(
            node and node.get_status()["drain_revision"] == revision
            for node in map(cluster.get_node, stations)
        ),
        3,
    )


def count_draining_streams(cluster):
    return cluster.sum_statuses("draining_stream_count", cluster.nodes.stations)


@pytest.mark.parametrize("overrides", [LANES, SLICED_BANDS], ids=["lanes", "bands"])
@pytest.mark.parametrize("extent", ["member", "members", "plan"])
def test_streams_leave_drained_satellites(tiny_model, overrides, extent):
    cluster = start_mesh(tiny_model, None, *overrides)
    streams = [open_stream(cluster, create_token_ids(20, index), 150, index) for index in range(2)]
    streams[0].wait_for_tokens(3)
    members = sorted(streams[0].get_satellites())
    plan = next(plan for plan in cluster.initial_plan if members[0] in plan.stage_indexes)
    drained = set({"member": members[:1], "members": members, "plan": plan.stage_indexes}[extent])
    set_drained_nodes(cluster, drained)
    cluster.wait_until(lambda: not count_draining_streams(cluster), 10)
    assert all(stream.end_time is None for stream in streams)
    streams.append(open_stream(cluster, create_token_ids(20, 2), 10))
    token_counts = [len(stream.tokens) for stream in streams]
    for _ in range(4):
        cluster.run_for(0.5)
        assert cluster.sum_statuses("run_count", drained) == 0
    for stream, token_count in zip(streams, token_counts, strict=True):
        stream.check_reply()
        assert stream.get_max_gap() < 1
        for index in range(token_count + 1, len(stream.tokens)):
            assert drained.isdisjoint(stream.get_satellites(index))

    set_drained_nodes(cluster, set(cluster.nodes.satellites).difference(plan.stage_indexes), revision=2)
    stream = open_stream(cluster, create_token_ids(5, 3), 3)
    stream.check_reply()
    assert stream.get_satellites() <= set(plan.stage_indexes)


def test_drained_station_finishes_short_streams_and_ends_long_ones(tiny_model):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    short, long = (open_stream(cluster, create_token_ids(5, count), count) for count in (30, 400))
    long.wait_for_tokens(1)
    set_drained_nodes(cluster, [short.station])
    assert cluster.get_node(short.station).find_unavailable_reason() == "the station is drained"
    refused = open_stream(cluster, create_token_ids(5), 3)
    short.check_reply()
    assert count_draining_streams(cluster) == 1
    long.wait_for_end(DRAIN_GRACE_PERIOD_S)
    assert refused.error.code == long.error.code == "no_lane_available"
    assert count_draining_streams(cluster) == 0
    long.resume(1).check_reply()
