"""Where a stream goes after the loss of its lane, and how its rows follow."""

from itertools import pairwise

from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.kv_messages import RowsRequest
from orbitmesh.satellite.kv.row_transfer import WINDOW_SIZE
from tests.bands.test_blocked_seats import cut_links
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh

PLANE_SIZE = 8


def test_lost_lane_moves_nearby_and_its_copy_fills_the_route(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    stream = open_stream(cluster, create_token_ids(450), 60)
    stream.wait_for_tokens(20)
    members, range_counts = stream.get_satellites(), []

    def record_request(_network, _destination, message):
        if isinstance(message, RowsRequest):
            range_counts.append(len(message.ranges))
        return True

    filter_messages(monkeypatch, record_request)
    cluster.inject("kill", [member for member in members if member % 2])
    stream.check_reply()
    assert {key % PLANE_SIZE for key in stream.get_satellites()} == {key % PLANE_SIZE for key in members}
    assert max(range_counts) > 2 * WINDOW_SIZE and stream.get_max_gap() < 2


def test_pass_on_a_detour_finishes_before_its_stream_moves(tiny_model, monkeypatch):
    cluster, handoffs = (
        start_mesh(tiny_model, None, *SLICED_BANDS),
        record_messages(monkeypatch, GroupHandoff),
    )
    stream = open_stream(cluster, create_token_ids(10), 40)
    stream.wait_for_tokens(5)
    for stage in cluster.get_current_plan()[handoffs[-1].route.lane.band].stages:
        cut_links(cluster, pairwise(stage.members), 30)
    stream.check_reply()
    passes = {(handoff.position, handoff.route.lane.lane_id) for handoff in handoffs}
    assert len({lane_id for _, lane_id in passes}) > 1
    assert len(passes) == len({position for position, _ in passes})
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)
