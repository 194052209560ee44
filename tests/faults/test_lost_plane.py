"""After the permanent loss of an orbital plane, every part of the shell that has a band's rings serves."""

import json

import pytest

from tests.support.fault_simulation import BandFaultRun
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import STRIP_SHELL, start_mesh

PLANE_SIZE = 32
SLICED_EXPERTS = "board.weight_memory_mb=620"


def list_plane(plane):
    return range(plane * PLANE_SIZE, (plane + 1) * PLANE_SIZE)


def get_planes(stream):
    return {satellite // PLANE_SIZE for satellite in stream.get_satellites()}


def check_new_streams(cluster, count):
    """Return the planes on which the streams ended."""
    streams = []
    for index in range(count):
        streams.append(open_stream(cluster, create_token_ids(4, index), 40, index % 3))
        cluster.run_for(0.1)
    for stream in streams:
        stream.check_reply()
    return set().union(*map(get_planes, streams))


@pytest.mark.parametrize(("lost_plane", "expected_planes"), [(1, {2, 3})])
def test_strip_serves_after_a_plane_is_lost(tiny_model, lost_plane, expected_planes):
    cluster = start_mesh(
        tiny_model, None, *STRIP_SHELL, SLICED_EXPERTS, "service.ring_direction=along_planes"
    )
    streams = [open_stream(cluster, create_token_ids(6, index), 150, index % 3) for index in range(6)]
    for stream in streams:
        stream.wait_for_tokens(5)
    assert any(lost_plane in get_planes(stream) for stream in streams)
    cluster.inject("kill", list_plane(lost_plane))
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < 10
    cluster.run_for(60)
    assert check_new_streams(cluster, 9) == expected_planes


@pytest.mark.parametrize(("dead_plane", "expected_bands"), [(0, [[1, 2], [3, 4]]), (2, [[0, 1], [3, 4]])])
def test_bands_along_the_planes_leave_out_a_dead_plane(tiny_model, dead_plane, expected_bands):
    names = json.dumps([f"sat-{dead_plane:02}-{slot:02}" for slot in range(PLANE_SIZE)])
    overrides = ("constellation.plane_count=5", f"constellation.dead_satellites={names}", SLICED_EXPERTS)
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, *overrides, "service.ring_direction=along_planes")
    planes = [[stage.members[0] // PLANE_SIZE for stage in band.stages] for band in cluster.initial_plan]
    assert planes == expected_bands
    assert check_new_streams(cluster, 12) == {plane for band in expected_bands for plane in band}


def test_promises_hold_on_rings_along_the_planes(tiny_model):
    overrides = (*STRIP_SHELL[1:], "service.ring_direction=along_planes")
    if failure := BandFaultRun(tiny_model, 102, overrides).find_failure():
        pytest.fail(failure, pytrace=False)


@pytest.mark.parametrize(("lost_plane", "expected_planes"), [(1, {2, 3}), (2, {0, 1})])
def test_fixed_lanes_are_repaired_within_one_side_of_a_lost_plane(tiny_model, lost_plane, expected_planes):
    """The stations' links are too slow to supply a block before a migration's timeout."""
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, "service.stage_count=4", "ground.rate_mbit_s=2")
    assert all(len({key // PLANE_SIZE for key in lane.stage_indexes}) == 4 for lane in cluster.initial_plan)
    cluster.inject("kill", list_plane(lost_plane))
    cluster.run_for(110)
    assert check_new_streams(cluster, 6) == expected_planes
