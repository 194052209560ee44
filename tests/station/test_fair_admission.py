"""One key's streams do not lock another key out of a simulated cluster."""

import pytest

from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import start_mesh


@pytest.mark.parametrize("layout", ["lanes", "bands"])
@pytest.mark.parametrize("station_index", [0, 1])
def test_second_key_is_served_while_the_first_fills_the_mesh(tiny_model, station_index, layout):
    cluster = start_mesh(tiny_model, None, "board.gflops=2", f"service.layout={layout}")
    long_streams, short_streams = [], []
    for second in range(10):
        for index in range(30):
            prompt = create_token_ids(2, 30 * second + index)
            long_streams.append(open_stream(cluster, prompt, 500, index % 2 * 2, "first"))
        if second >= 4:
            short_streams.append(open_stream(cluster, create_token_ids(3), 12, station_index, "second"))
        cluster.run_for(1)
    for stream in short_streams:
        stream.check_reply()
    assert {stream.error.code for stream in long_streams if stream.error} == {"overloaded"}
    assert sum(stream.end_time is None for stream in long_streams) > len(short_streams)
