"""Flex streams leave a simulated cluster room for other requests."""

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER
from tests.bands.test_seating import SchedulerDriver, create_requirements
from tests.station.test_admission_queue import SlotMesh
from tests.station.test_fair_admission import start_slow_mesh
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


@pytest.mark.parametrize("layout", ["lanes", "bands"])
@pytest.mark.parametrize("prompt_length", [2, 400])
def test_requests_of_the_same_key_are_served_behind_unlimited_flex_work(tiny_model, layout, prompt_length):
    cluster = start_slow_mesh(tiny_model, layout)
    flex_streams = []
    for second in range(10):
        for seed in range(10 * second, 10 * second + 10):
            flex_streams.append(
                open_stream(cluster, create_token_ids(prompt_length, seed), 500, service_tier="flex")
            )
        cluster.run_for(1)
    for stream in [open_stream(cluster, create_token_ids(3, seed), 2, 1) for seed in range(4)]:
        stream.check_reply()
    assert {stream.error.code for stream in flex_streams if stream.error} == {"overloaded"}
    assert any(stream.error is None for stream in flex_streams)


def test_flex_streams_share_no_lane_of_a_band_with_others_and_take_the_longer_links(tiny_model):
    driver, streams = SchedulerDriver(tiny_model), []
    for key, tier in enumerate([FLEX_TIER, DEFAULT_TIER] * 3):
        streams.append(replace(create_requirements(key), tier=tier))
        placements = driver.place_streams(streams)
    flex_lanes, default_lanes = ([placements[key].lane for key in range(first, 6, 2)] for first in (0, 1))
    assert {lane.lane_id for lane in flex_lanes}.isdisjoint(lane.lane_id for lane in default_lanes)
    flex_delays, default_delays = (
        [max(lane.delay_indexes) for lane in lanes] for lanes in (flex_lanes, default_lanes)
    )
    assert min(flex_delays) > max(default_delays)


def test_flex_stream_leaves_the_fixed_lane_that_another_stream_joins(tiny_model):
    plans = tuple(map(create_lane, range(3)))
    cluster = start_mesh(tiny_model, plans, "board.gflops=2")
    flex = open_stream(cluster, create_token_ids(20), 30, service_tier="flex")
    flex.wait_for_tokens(2)
    chooser = cluster.get_node(cluster.nodes.stations[1])._generator._backend._chooser
    (shared_lane,) = (plan for plan in plans if flex.get_satellites() <= plan.satellite_blocks.keys())
    for lane in {0, 1, 2} - {shared_lane.lane}:
        chooser.mark_failed(lane)
    default = open_stream(cluster, create_token_ids(5, 1), 30, 1)
    for stream in (flex, default):
        stream.check_reply()
    assert default.get_satellites(0) | default.get_satellites() <= shared_lane.satellite_blocks.keys()
    assert flex.get_satellites().isdisjoint(shared_lane.satellite_blocks)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Flex work starts only below half the load")
def test_flex_request_gets_a_slot_that_no_other_request_needs():
    mesh = SlotMesh(20)
    mesh.submit_requests("a", 12)
    (flex,) = mesh.submit_requests("b", 1, tier="flex")
    assert flex.state == "running"
