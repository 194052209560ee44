"""A station's broadcasts share datagrams, and keep their order."""

from orbitmesh.emulation.terrestrial import TerrestrialNetwork
from orbitmesh.protocol.stream_messages import StreamRelease
from orbitmesh.routing.ground_batches import MAX_BATCH_BYTES
from tests.support.mesh_cluster import start_mesh


def test_broadcasts_share_bounded_datagrams_and_no_direct_message_overtakes_them(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None)
    source, destination = cluster.nodes.stations[:2]
    network, received_ids, sizes = cluster.get_node(source).network, [], []
    cluster.get_node(destination).network.subscribe(
        StreamRelease, lambda _station, message: received_ids.append(message.stream_id)
    )
    send_payload = TerrestrialNetwork.send_payload

    def record_payload(terrestrial, node, payload):
        if node == destination and b"StreamRelease" in payload:
            sizes.append(len(payload))
        send_payload(terrestrial, node, payload)

    monkeypatch.setattr(TerrestrialNetwork, "send_payload", record_payload)
    stream_ids = [f"{index:032}" for index in range(1002)]
    for stream_id in stream_ids[:1000]:
        cluster.call_node(source, network.send_to_stations, StreamRelease(stream_id, None))
    cluster.call_node(source, network.send, destination, StreamRelease(stream_ids[1000], None))
    cluster.call_node(source, network.send_to_stations, StreamRelease(stream_ids[1001], None))
    cluster.run_for(0.1)

    assert received_ids == stream_ids
    assert len(sizes) == 3 and max(sizes) < 1.1 * MAX_BATCH_BYTES
