from dataclasses import replace

import pytest

from orbitmesh.bench.clients.simulated_transport import SimulatedTransport
from orbitmesh.bench.clients.stream_client import StreamClient
from orbitmesh.bench.clients.transport import ChatRequest
from tests.support.mesh_client import create_token_ids
from tests.support.mesh_cluster import create_lane, start_mesh


def send_request(cluster, token_count):
    request = ChatRequest(
        token_count, [], token_count - 4, prompt_token_ids=create_token_ids(4), ignore_eos=True
    )
    client = StreamClient(SimulatedTransport(cluster), request, 0, lambda _client: None, lambda _text: None)
    cluster.run_for(5)
    return [(connection.ending, connection.code) for connection in client.record.connections]


@pytest.mark.parametrize(("context_limit", "position_count"), [(8, 4096), (4096, 8)])
def test_request_beyond_the_limit_of_the_scenario_or_the_model_is_rejected(
    tiny_model, context_limit, position_count
):
    model = replace(tiny_model, config=replace(tiny_model.config, max_position_count=position_count))
    cluster = start_mesh(model, (create_lane(),), f"service.context_limit={context_limit}")
    assert send_request(cluster, 9) == [("rejected", "context_length_exceeded")]
    assert send_request(cluster, 8) == [("done", "")]
