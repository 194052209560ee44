"""The estimate of a prompt's time, and its weight in the choice of a lane."""

import pytest

from orbitmesh.protocol.lane_messages import RunOwner
from orbitmesh.station.lanes.lane_chooser import Demand, LaneChoice
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import MEMORY_BOUND_BOARD, create_lane, start_mesh


def start_chooser(checkpoint, lane_count):
    plan = tuple(create_lane(lane, "alternate", chunk_size=32) for lane in range(lane_count))
    allowance = ("service.on_time_base_s=0.1", "service.on_time_per_prompt_token_s=0.002")
    cluster = start_mesh(checkpoint, plan, *MEMORY_BOUND_BOARD, *allowance)
    return cluster, cluster.get_node(cluster.nodes.stations[0])._generator._backend._chooser


def test_prefill_estimate_includes_the_reads_of_a_long_context(tiny_model):
    cluster, chooser = start_chooser(tiny_model, 1)
    (expected_s,) = chooser.get_prefill_times(1800, Demand(1800, 1801, None))
    stream = open_stream(cluster, create_token_ids(1800), 1)
    stream.check_reply()
    assert expected_s == pytest.approx(stream.times[0] - stream.open_time, rel=0.3)


@pytest.mark.parametrize(
    ("token_count", "other_stream_count", "lane"), [(1500, 0, 1), (1500, 20, 0), (20, 0, 0)]
)
def test_long_prompt_takes_a_slower_idle_lane_only_in_an_idle_fleet(
    tiny_model, token_count, other_stream_count, lane
):
    _, chooser = start_chooser(tiny_model, 3)
    chooser.outlook.route_delay[:] = 0
    chooser.outlook.token_time[1] = 1.04 * chooser.outlook.token_time[0]
    chooser.loads.set_load(1, (0, 1, 0, 0, 0, 0, 0, 0), RunOwner())
    chooser.loads.set_load(2, (2, other_stream_count, 0, 0, 0, 0, 0, 0), RunOwner())
    chooser.mark_failed(2)
    assert chooser.choose_lane(Demand(token_count, token_count + 100, None)) == LaneChoice(lane, False)
