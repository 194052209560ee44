"""A resume returns to the holders of its rows."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


@pytest.mark.parametrize("station_index", [0, 1])
def test_rows_of_a_stopped_generation_leave_room_for_its_resume(tiny_model, station_index):
    """A member has memory for one copy of the stream's rows, and not for two."""
    cluster = start_mesh(tiny_model, None, *BANDS, "service.context_limit=256", "board.kv_memory_mb=12")
    stream = open_stream(cluster, create_token_ids(200), 30)
    stream.wait_for_tokens(3)
    (status,) = cluster.get_node(stream.station).get_status()["streams"]
    stream.disconnect()
    cluster.run_for(0.15)
    resumed = stream.resume(station_index)
    resumed.check_reply()
    assert resumed.get_satellites(len(stream.tokens)) <= set(status["holders"])
