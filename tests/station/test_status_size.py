from orbitmesh.runtime.host.shared_memory import SharedSlots
from orbitmesh.station.lanes.generation import LaneGeneration
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


def test_status_of_many_streams_with_many_holders_fits_its_slot(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(2), 30)
    stream.wait_for_tokens(1)
    station = cluster.get_node(stream.station)
    station._generator._running *= 1000
    monkeypatch.setattr(LaneGeneration, "list_satellites", lambda _generation: list(range(900, 1000)))
    slots = SharedSlots(1, dict)
    slots.write_value(0, station.get_status())
    status = slots.read_value(0)
    assert status["running_count"] == 1000
    assert len(status["streams"]) > 400 and len(status["streams"][-1]["holders"]) == 100
