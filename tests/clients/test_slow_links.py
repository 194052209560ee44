"""The gateway's gap timeout on a link that needs longer than that timeout for one event."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpRequest, RelayClient


@pytest.mark.parametrize(
    ("line_start", "expected_result"),
    [(b'data: {"sequence_number": 1}', ("completed", 1, [])), (b": keep-alive", ("failed", 0, ["stalled"]))],
    ids=["event", "comment"],
)
def test_gap_timeout_waits_only_for_the_rest_of_an_event(monkeypatch, line_start, expected_result):
    monkeypatch.setattr("orbitmesh.client.resumption.CLIENT_GAP_TIMEOUT_S", 0.2)
    monkeypatch.setattr("orbitmesh.client.resumption.SILENCE_TIMEOUT_S", 2.0)
    failures = []

    async def send_response(request):
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream", "X-Stream-Id": "id"})
        await response.prepare(request)
        await response.write(b'data: {"sequence_number": 0}\n\n' + line_start)
        for _ in range(25):
            await asyncio.sleep(0.1)
            await response.write(b" ")
        await response.write(b"\n\ndata: [DONE]\n\n")
        return response

    async def relay_request():
        application = web.Application()
        application.router.add_post("/v1/completions", send_response)
        async with TestServer(application) as server, create_http_session(None) as session:
            stations = HttpStations(session, [f"http://127.0.0.1:{server.port}"])
            request = HttpRequest("POST", "/v1/completions", {}, b'{"stream": true}')
            client = RelayClient(stations, 0, request, 0, lambda _url, ending: failures.append(ending.kind))
            while await client.output.get() is not None:
                pass
        return client.outcome, client.last_sequence_number, failures

    assert asyncio.run(relay_request()) == expected_result
