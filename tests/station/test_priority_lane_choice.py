"""A priority request starts only on a usable fixed lane, however few tokens it has left."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


@pytest.mark.parametrize("max_tokens", [1, 2])
def test_priority_request_avoids_a_drained_lane(tiny_model, max_tokens):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)))
    drained_satellites = set(cluster.initial_plan[0].satellite_blocks)
    cluster.write_drains(drained_satellites, 1)
    cluster.run_for(3)
    stream = open_stream(cluster, create_token_ids(6), max_tokens, service_tier="priority")
    stream.check_reply()
    assert stream.get_satellites().isdisjoint(drained_satellites)
