"""The Responses API has events without a token, and tokens without an event."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpRequest, RelayClient


@pytest.mark.parametrize(
    ("event_type", "expected_failures"),
    [(b"response.in_progress", []), (b"response.output_text.delta", ["stalled"])],
)
def test_relay_waits_for_a_response_without_events(monkeypatch, event_type, expected_failures):
    monkeypatch.setattr("orbitmesh.client.resumption.CLIENT_GAP_TIMEOUT_S", 0.0)
    monkeypatch.setattr("orbitmesh.client.resumption.SILENCE_TIMEOUT_S", 2.0)
    failures = []

    async def send_response(request):
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream", "X-Stream-Id": "id"})
        await response.prepare(request)
        if request.method == "POST":
            await response.write(b'data: {"type": "response.created", "sequence_number": 0}\n\n')
            await response.write(b'data: {"type": "%s", "sequence_number": 1}\n\n' % event_type)
        for _ in range(25):
            await asyncio.sleep(0.1)
            await response.write(b": keep-alive\n\n")
        await response.write(b"data: [DONE]\n\n")
        return response

    async def relay_request():
        application = web.Application()
        application.router.add_post("/v1/responses", send_response)
        application.router.add_get("/v1/responses/id", send_response)
        async with TestServer(application) as server, create_http_session(None) as session:
            stations = HttpStations(session, [f"http://127.0.0.1:{server.port}"])
            request = HttpRequest("POST", "/v1/responses", {}, b'{"stream": true}')
            client = RelayClient(stations, 0, request, 1, lambda _url, ending: failures.append(ending.kind))
            while await client.output.get() is not None:
                pass
        return client.outcome

    assert (asyncio.run(relay_request()), failures) == ("completed", expected_failures)
