"""Where a stream goes after the loss of its lane, and how its rows follow."""

from orbitmesh.protocol.kv_messages import RowsRequest
from orbitmesh.satellite.kv.row_transfer import WINDOW_SIZE
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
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
