"""The gateway's timeouts with a slow link or slow stations."""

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

    async def read_stream():
        application = web.Application()
        application.router.add_post("/v1/completions", send_response)
        async with TestServer(application) as server, create_http_session(None) as session:
            stations = HttpStations(session, [f"http://127.0.0.1:{server.port}"])
            request = HttpRequest("POST", "/v1/completions", {}, b'{"stream": true}')
            client = RelayClient(stations, 0, request, 0, lambda _url, ending: failures.append(ending.kind))
            while await client.output.get() is not None:
                pass
        return client.outcome, client.last_sequence_number, failures

    assert asyncio.run(read_stream()) == expected_result


def relay_request(handlers, body=b"{}", path="/v1/completions", retry_timeout_s=0):
    """Return the outcome, and the kind of each failure."""
    failures = []

    async def run_client():
        application = web.Application()
        application.add_routes(handlers)
        async with TestServer(application) as server, create_http_session(None) as session:
            stations = HttpStations(session, [f"http://127.0.0.1:{server.port}"])
            request = HttpRequest("POST", path, {}, body)
            client = RelayClient(
                stations, 0, request, retry_timeout_s, lambda _, end: failures.append(end.kind)
            )
            while await client.output.get() is not None:
                pass
        return client.outcome

    return asyncio.run(run_client()), failures


def respond_after(delay_s):
    async def send_response(_request):
        await asyncio.sleep(delay_s)
        return web.json_response({"object": "result"})

    return send_response


def test_repeat_after_a_silence_has_time_for_its_upload(monkeypatch):
    monkeypatch.setattr("orbitmesh.client.resumption.ADMISSION_TIMEOUT_S", 0.1)
    handlers = [web.post("/v1/completions", respond_after(1))]
    assert relay_request(handlers, bytes(13_000), retry_timeout_s=60) == ("completed", ["silent"])


def test_upload_time_ends_with_the_retry_timeout(monkeypatch):
    monkeypatch.setattr("orbitmesh.client.resumption.ADMISSION_TIMEOUT_S", 0.1)

    async def send_late_response(request):
        for _ in range(100):
            if request.transport is not None:
                await asyncio.sleep(0.1)
        return web.json_response({"object": "file"})

    handlers = [web.post("/v1/files", send_late_response)]
    assert relay_request(handlers, bytes(13_000), "/v1/files", 0.5) == ("failed", ["silent", "silent"])


def test_queued_request_learns_the_time_scale_from_health(monkeypatch):
    monkeypatch.setattr("orbitmesh.client.relay.SILENCE_TIMEOUT_S", 0)
    monkeypatch.setattr("orbitmesh.client.resumption.ADMISSION_TIMEOUT_S", 3)

    async def report_health(_request):
        return web.Response(headers={"X-Time-Scale": "20.0"})

    handlers = [web.post("/v1/completions", respond_after(3.5)), web.head("/health", report_health)]
    assert relay_request(handlers) == ("completed", [])


def test_gap_timeout_follows_the_time_scale(monkeypatch):
    monkeypatch.setattr("orbitmesh.client.resumption.CLIENT_GAP_TIMEOUT_S", 0.1)
    monkeypatch.setattr("orbitmesh.client.resumption.SILENCE_TIMEOUT_S", 2.0)

    async def send_response(request):
        headers = {"Content-Type": "text/event-stream", "X-Stream-Id": "id", "X-Time-Scale": "200.0"}
        await (response := web.StreamResponse(headers=headers)).prepare(request)
        await response.write(b'data: {"sequence_number": 0}\n\n')
        for _ in range(25):
            await asyncio.sleep(0.1)
            await response.write(b": keep-alive\n\n")
        await response.write(b"data: [DONE]\n\n")
        return response

    assert relay_request([web.post("/v1/completions", send_response)]) == ("completed", [])


def test_tokens_without_events_are_progress():
    counts = iter(range(1, 10))

    async def send_response(_request):
        body = b": token_count %d\n: keep-alive\n\n" % (count := next(counts)) + b"data: [DONE]\n\n" * (
            count == 4
        )
        return web.Response(body=body, headers={"Content-Type": "text/event-stream", "X-Stream-Id": "id"})

    handlers = [web.post("/v1/responses", send_response), web.get("/v1/responses/id", send_response)]
    result = relay_request(handlers, path="/v1/responses", retry_timeout_s=1e-9)
    assert result == ("completed", ["truncated"] * 3)
