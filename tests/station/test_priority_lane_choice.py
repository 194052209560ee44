"""A priority request starts only on a usable fixed lane, however few tokens it has left."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh

LAST_TOKEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/priority-last-token.md"
)


@pytest.mark.filterwarnings("ignore:invalid value encountered in multiply")
@pytest.mark.parametrize("max_tokens", [pytest.param(1, marks=LAST_TOKEN_BUG), 2])
def test_priority_request_avoids_a_drained_lane(tiny_model, max_tokens):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)))
    drained_satellites = set(cluster.initial_plan[0].satellite_blocks)
    cluster.write_drains(drained_satellites, 1)
    cluster.run_for(3)
    stream = open_stream(cluster, create_token_ids(6), max_tokens, service_tier="priority")
    stream.check_reply()
    assert stream.get_satellites().isdisjoint(drained_satellites)
