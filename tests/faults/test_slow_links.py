"""Slow links give slower steady service or `overloaded`, and no stall."""

import pytest

from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.routing.network import Network
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, MeshCluster, start_mesh

MAX_GAP_S = 3.0


@pytest.mark.parametrize(
    ("placement", "layout", "rate_mbit_s"),
    [("mesh", "lanes", 10), ("mesh", "bands", 100), ("pipeline", "lanes", 5)],
)
def test_slow_links_serve_steadily(stand_in, placement, layout, rate_mbit_s):
    cluster = MeshCluster(
        stand_in,
        [f"links.rate_mbit_s={rate_mbit_s}", "links.failure_probability=0", f"service.layout={layout}"],
        placement,
    )
    cluster.wait_until(lambda: all(cluster.get_node(node).can_serve() for node in cluster.nodes.stations), 20)
    streams = []
    for index, prompt_length in enumerate([10, 10, 400, 100, 30, 200]):
        streams.append(open_stream(cluster, create_token_ids(prompt_length, index), 40, index % 3))
        cluster.run_for(2)
    cluster.wait_until(lambda: all(stream.end_time for stream in streams), 400)
    served_streams = [stream for stream in streams if not stream.error]
    assert {stream.error.code for stream in streams if stream.error} <= {"overloaded"}
    assert len(served_streams) >= 3
    for stream in served_streams:
        stream.check_reply()
        assert stream.get_max_gap() < MAX_GAP_S


def test_copy_of_one_row_chunks_finishes_while_bulk_traffic_is_starved(tiny_model, monkeypatch):
    send, dropped_replies = Network.send, []

    def drop_bulk_rows(network, destination, message, **options):
        if isinstance(message, RowsReply) and options["is_bulk"]:
            dropped_replies.append(message)
        else:
            send(network, destination, message, **options)

    monkeypatch.setattr(Network, "send", drop_bulk_rows)
    cluster = start_mesh(tiny_model, None, *BANDS, "links.rate_mbit_s=2")
    open_stream(cluster, create_token_ids(6), 2).check_reply()
    assert dropped_replies
