"""An Idempotency-Key names a stream exactly if a request with it was admitted."""

import pytest

from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.streams import StreamRequest
from tests.faults.test_bad_weather import cut_station, list_values
from tests.support.mesh_client import MeshConnection, create_token_ids
from tests.support.mesh_cluster import start_mesh
from tests.support.stream_api import serve_stream_cluster


def send_request(cluster, station_index, idempotency_key, max_tokens):
    request = StreamRequest(
        prompt_token_ids=tuple(create_token_ids(5)),
        max_tokens=max_tokens,
        ignore_eos=True,
        scope="key",
        idempotency_key=idempotency_key,
        body_digest=f"max_tokens={max_tokens}",
    )
    connection = MeshConnection(cluster, request, station_index)
    create_stream = cluster.get_node(connection.station).streams.create_stream
    cluster.call_node(connection.station, connection.open_connection, create_stream, request, connection)
    return connection


def test_refusal_by_another_station_leaves_the_key_free(tiny_model):
    cluster = start_mesh(tiny_model, None)
    for station in cluster.nodes.stations:
        cluster.get_node(station).accounts.accounts = {"key": Account("key", max_streams=1)}
    for index in (0, 1):
        cut_station(cluster, index)
    cluster.wait_until(lambda: all(list_values(cluster, "is_delegating")[:2]), 2)
    connections = [send_request(cluster, index, f"key-{index}", 900) for index in (0, 1)]
    cluster.wait_until(lambda: any(connection.error for connection in connections), 5)
    admitted, refused = sorted(connections, key=lambda connection: bool(connection.error))
    assert (refused.error.code, refused.stream_id) == ("rate_limit_exceeded", None)
    admitted.disconnect()
    cluster.run_until(cluster.now + 2)
    retry = send_request(cluster, 2, refused.request.idempotency_key, 3)
    retry.wait_for_end()
    assert (retry.error, len(retry.tokens)) == (None, 3)


@pytest.mark.parametrize("fields", [{}, {"n": 2, "prompt": [[5, 6, 7], [8, 9]]}])
def test_repeat_returns_the_saved_stream_under_a_lower_context_limit(tiny_model, monkeypatch, fields):
    context_limits = iter([4096, 8])
    monkeypatch.setattr("orbitmesh.api.endpoints.get_context_limit", lambda _context: next(context_limits))
    body, headers = {"prompt": [5, 6, 7], "max_tokens": 10, **fields}, {"Idempotency-Key": "key"}
    with serve_stream_cluster(tiny_model) as stations:
        first, repeat = (each.client.post("/v1/completions", json=body, headers=headers) for each in stations)
        other = stations[1].client.post("/v1/completions", json=body | {"max_tokens": 11}, headers=headers)
    assert (first.status_code, repeat.status_code) == (200, 200)
    assert other.json()["error"]["code"] == "context_length_exceeded"
    assert repeat.json() == first.json()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A chat's schema is checked before its key.")
def test_repeat_returns_the_saved_stream_of_a_schema_that_is_now_refused(tiny_model, monkeypatch):
    body = {
        "messages": [{"role": "user", "content": "Answer in JSON."}],
        "response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": {"const": 1}}},
        "max_tokens": 1,
    }
    options = {"json": body, "headers": {"Idempotency-Key": "key"}}
    with serve_stream_cluster(tiny_model) as stations:
        first = stations[0].client.post("/v1/chat/completions", **options).raise_for_status()
        monkeypatch.setattr("orbitmesh.model.grammar.grammar.MAX_SCHEMA_BYTES", 0)
        repeat = stations[1].client.post("/v1/chat/completions", **options)
    assert repeat.json() == first.json()
