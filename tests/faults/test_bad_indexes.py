"""A well-formed message with an index out of range is dropped and counted, and the stream continues."""

import pytest

from orbitmesh.protocol.control_messages import BlockChunk, ChunkRequest, ReadinessQuery, ReadinessRequest
from orbitmesh.protocol.kv_messages import RowRange, RowsRequest
from orbitmesh.protocol.lane_messages import LaneLoads, RunOwner
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh

SATELLITE = 0
"""It holds the first layer of create_lane()."""


def create_rows_request(layer=0, first_row=0, end_row=4, digest_row_count=4):
    return RowsRequest("", [RowRange(1, layer, first_row, end_row, digest_row_count, b"")])


MESSAGES = {
    "a layer beyond the model": create_rows_request(layer=4),
    "a negative row": create_rows_request(first_row=-2),
    "a reversed range of rows": create_rows_request(first_row=5),
    "a row beyond any stream": create_rows_request(first_row=1 << 40, end_row=(1 << 40) + 1),
    "more rows than a frame holds": create_rows_request(end_row=1000),
    "a negative digest length": create_rows_request(digest_row_count=-1),
    "an unknown block": ChunkRequest("layer-9-attention", 1000, (0,)),
    "no chunks": ChunkRequest("layer-0-attention", 0, (0,)),
    "a negative chunk": ChunkRequest("layer-0-attention", 1000, (-1,)),
    "a chunk beyond the block": ChunkRequest("layer-0-attention", 1000, (0, 1000)),
    "a chunk larger than a frame": ChunkRequest("layer-0-attention", 1, (0,)),
    "a delivered chunk beyond the block": BlockChunk("layer-0-attention", 1000, 1000, b""),
    "a host beyond the satellites": ReadinessQuery(0, 1, b"", [1, 1 << 20]),
    "a satellite as the station": ReadinessRequest(0, 1, b"", 1),
    "a lane beyond the plan": LaneLoads([((1, 1, 0, 0, 0, 0, 0, 0), RunOwner())]),
    "a negative lane": LaneLoads([((-1, 1, 0, 0, 0, 0, 0, 0), RunOwner())]),
    "a negative load": LaneLoads([((0, -5, 0, 0, 0, 0, 0, 0), RunOwner())]),
    "a load beyond int64": LaneLoads([((0, 1 << 63, 0, 0, 0, 0, 0, 0), RunOwner())]),
}


@pytest.mark.parametrize("message", MESSAGES.values(), ids=MESSAGES)
def test_message_with_a_bad_index_is_dropped_and_counted(tiny_model, message):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(10), 10)
    stream.wait_for_tokens(2)
    receiver = stream.station if isinstance(message, LaneLoads) else SATELLITE
    sender = cluster.nodes.stations[-1]
    cluster.call_node(sender, cluster.get_node(sender).network.send, receiver, message)
    stream.check_reply()
    assert cluster.sum_statuses("malformed_frames", [receiver]) == 1
