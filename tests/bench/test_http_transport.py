"""The HTTP client against scripted stations on loopback."""

import asyncio
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from orbitmesh.bench.clients.http_transport import HttpTransport
from orbitmesh.bench.clients.stream_client import StreamClient
from orbitmesh.bench.clients.transport import ChatRequest
from orbitmesh.client.http_stations import create_http_session

DONE = b"data: [DONE]\n\n"
ERROR = b'data: {"error": {"message": "lost", "type": "server_error", "code": "context_lost"}}\n\n'
RESET = None


def encode_token(sequence_number, text):
    choices = [{"delta": {"content": text}, "token_ids": [7]}]
    chunk = {
        "id": "s",
        "choices": choices,
        "sequence_number": sequence_number,
        "epoch": 1,
        "state_digest": "0",
    }
    return f"data: {json.dumps(chunk)}\n\n".encode()


def run_turn(*scripts):
    """Answer each request with the next script: an HTTP status, or a list of events."""
    requests = []

    async def handle_request(request):
        script = scripts[len(requests)]
        requests.append(request)
        if isinstance(script, int):
            return web.json_response({"error": {"code": "code"}}, status=script, headers={"Retry-After": "3"})
        response = web.StreamResponse()
        await response.prepare(request)
        for event in script:
            if event is RESET:
                request.transport.close()
            else:
                await response.write(event)
        return response

    async def send_turn():
        async with RawTestServer(handle_request) as server, create_http_session("key") as session:
            urls = [str(server.make_url(f"/{station}")) for station in range(2)]
            transport, result = HttpTransport(session, urls, 2.0), asyncio.Future()
            StreamClient(transport, ChatRequest(0, [], 8), 0, result.set_result, lambda _text: None)
            return await result

    return asyncio.run(send_turn()), requests


@pytest.mark.parametrize(("events", "ending"), [([ERROR], "error"), ([], "truncated"), ([RESET], "broken")])
def test_reply_continues_at_the_second_station(events, ending):
    client, requests = run_turn(
        [b": keep-alive\n\n", encode_token(0, "a"), *events], [encode_token(1, "b"), DONE]
    )
    assert [connection.ending for connection in client.record.connections] == [ending, "done"]
    assert client.text == "ab"
    assert requests[1].path_qs == "/1/v1/chat/completions/s?stream=true&starting_after=0"
    assert requests[1].headers["Authorization"] == "Bearer key"


def test_request_without_a_token_is_repeated_with_the_same_idempotency_key():
    _, (first, second) = run_turn([ERROR], [encode_token(0, "a"), DONE])
    assert (second.method, second.headers["Idempotency-Key"]) == ("POST", first.headers["Idempotency-Key"])


@pytest.mark.parametrize(("status", "outcome"), [(429, "refused"), (503, "refused"), (400, "failed")])
def test_status_determines_the_outcome(status, outcome):
    client, _ = run_turn(status)
    assert (client.record.outcome, client.ending.code, client.ending.retry_after_s) == (outcome, "code", 1.5)
