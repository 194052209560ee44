"""The gateway and the chat behind a proxy that answers in a station's place."""

import asyncio
import http.client
import itertools
import json
import socket
from contextlib import ExitStack
from functools import partial

import httpx
import pytest

from orbitmesh.api import limits
from orbitmesh.client.chat import Chat
from orbitmesh.client.gateway import serve_gateway
from orbitmesh.protocol.streams import StreamError
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, parse_events
from tests.support.cluster import wait_until
from tests.support.fake_station import get_token_text, serve_fake_station, serve_in_thread
from tests.support.last_hop import LastHop, start_gateway

PROXY_RESPONSES = {
    "page": b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<p>The link is down.</p>",
    "no route": b"HTTP/1.1 404 Not Found\r\nContent-Type: text/plain\r\n\r\nno backend",
    "json error": b"HTTP/1.1 404 Not Found\r\nContent-Type: application/json\r\n\r\n"
    b'{"error": {"code": "NOT_FOUND", "message": "no backend"}}',
    "redirect": b"HTTP/1.1 302 Found\r\nLocation: /offline\r\n\r\n",
    "json": b'HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{"link": "down"}',
    "truncated": b'HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{"object": "chat.completion",',
}
FOREIGN_EVENTS = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: [DONE]\n\n"
MAINTENANCE = b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 3600\r\n\r\n"


@pytest.fixture
def station(tiny_model, monkeypatch):
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.05)
    with serve_fake_station(tiny_model) as station:
        yield station


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


def connect_gateway(stack, urls, retry_timeout_s=20):
    """Return a client of a gateway that runs in a thread."""
    url = stack.enter_context(serve_in_thread(partial(serve_gateway, urls, retry_timeout_s)))
    return stack.enter_context(httpx.Client(base_url=url, timeout=30))


@pytest.mark.parametrize(
    "response", [*PROXY_RESPONSES.values(), FOREIGN_EVENTS], ids=[*PROXY_RESPONSES, "events"]
)
def test_response_of_a_proxy_to_a_resume_does_not_end_the_reply(station, stack, response):
    hop = LastHop([("drop", 1200)], responses={2: response})
    urls = [stack.enter_context(hop.serve_link(station.url))]
    result = connect_gateway(stack, urls).post(CHAT_PATH, json=create_body(stream=True, max_tokens=9))
    *chunks, last_event = parse_events(result.text)
    assert ([chunk["sequence_number"] for chunk in chunks], last_event) == (list(range(9)), "[DONE]")

    hop.faults, hop.connection_count, texts = [("drop", 1200)], 0, []
    asyncio.run(Chat(urls, 1.0, None, 9, 20).send_turn("Hello", texts.append, lambda *_: None))
    assert (texts, hop.connection_count) == (list(map(get_token_text, range(9))), 3)


@pytest.mark.parametrize("name", PROXY_RESPONSES)
def test_response_of_a_proxy_is_not_a_result(station, stack, name):
    hop = LastHop(responses={1: PROXY_RESPONSES[name], 3: PROXY_RESPONSES[name]})
    client = connect_gateway(stack, [stack.enter_context(hop.serve_link(station.url))])
    assert client.post(CHAT_PATH, json=create_body()).json()["object"] == "chat.completion"
    assert_error(client.get("/health"), 503, "stations_unreachable")


def test_results_of_every_endpoint_pass(station, stack):
    client = connect_gateway(stack, [station.url], retry_timeout_s=0)
    response_path = (
        "/v1/responses/"
        + client.post("/v1/responses", json={"input": "a", "max_output_tokens": 1}).json()["id"]
    )
    for method, path, body in [
        ("GET", "/health", None),
        ("HEAD", "/health", None),
        ("OPTIONS", "/health", None),
        ("GET", "/v1/models", None),
        ("GET", f"/v1/models/{station.checkpoint.config.name}", None),
        ("POST", "/tokenize", {"prompt": "a"}),
        ("POST", "/detokenize", {"tokens": [500]}),
        ("POST", CHAT_PATH, create_body(n=2)),
        ("POST", f"{response_path}/cancel", None),
        ("DELETE", response_path, None),
    ]:
        assert client.request(method, path, json=body).status_code == 200


def test_retry_after_of_a_proxy_delays_neither_another_station_nor_the_retry_timeout(station, stack):
    hop = LastHop(responses=dict.fromkeys(range(100), MAINTENANCE))
    proxy_url = stack.enter_context(hop.serve_link(station.url))
    client = connect_gateway(stack, [proxy_url, station.url], retry_timeout_s=3600)
    assert client.post(CHAT_PATH, json=create_body()).status_code == 200
    client = connect_gateway(stack, [proxy_url], retry_timeout_s=0.5)
    assert client.post(CHAT_PATH, json=create_body()).status_code == 503


@pytest.mark.parametrize("keys", [[b"a\xc5"], [b"a\xc3\x85"], [b"a%C5"], [b"%41 \xd8" * 51], [b"a", b"b"]])
def test_idempotency_key_is_the_same_through_the_gateway_and_at_a_station(station, stack, keys):
    client, headers = connect_gateway(stack, [station.url]), [(b"Idempotency-Key", key) for key in keys]
    for url in ("", station.url):
        client.post(url + CHAT_PATH, json=create_body(), headers=headers).raise_for_status()
        assert station.get_last_request().idempotency_key == keys[0].decode("latin-1")


UNUSUAL_HEADERS = {
    "long cookie": b"Cookie: " + b"a" * 60_000,
    "long name": b"X" * 9000 + b": a",
    "long forwarded value": b"Origin: https://" + b"a" * 30_000,
    "many": b"\r\n".join(b"X-%d: a" % index for index in range(2000)),
    "repeated": b"User-Agent: a\r\nUser-Agent: b\r\nContent-Type: application/json\r\nContent-Type: a/b",
    "folded": b"X-Note: a\r\n b",
    "line feed": b"X-Note: a\nX-Other: b",
    "control character": b"Authorization: Bearer a\x01\x7f",
    "control character in the key": b"Idempotency-Key: a\x01\tb",
    "encoded key": b"Idempotency-Key: %20a%C5\r\nX-Idempotency-Key-Encoding: percent",
    "expectation": b"Expect: other",
    "upgrade": b"Connection: Upgrade\r\nUpgrade: h2c",
}


def send_raw_request(url, request):
    """Return the status and the response's Access-Control-Allow-Origin."""
    with socket.create_connection(("127.0.0.1", httpx.URL(url).port), 30) as connection:
        connection.sendall(request)
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status, response.getheader("Access-Control-Allow-Origin")


def test_gateway_accepts_the_headers_that_a_station_accepts(tiny_model, stack):
    origin = "https://" + "a" * 30_000
    station = stack.enter_context(serve_fake_station(tiny_model, allowed_origins=[origin]))
    urls = station.url, str(connect_gateway(stack, [station.url], retry_timeout_s=0).base_url)
    body, results = json.dumps(create_body()).encode(), {url: {} for url in urls}
    head = b"POST %b HTTP/1.1\r\nHost: a\r\nContent-Length: %d" % (CHAT_PATH.encode(), len(body))
    for url, (name, headers) in itertools.product(urls, UNUSUAL_HEADERS.items()):
        result = send_raw_request(url, b"%b\r\n%b\r\n\r\n%b" % (head, headers, body))
        results[url][name] = (*result, "key" in name and station.get_last_request().idempotency_key)
    assert {status for status, *_ in results[station.url].values()} == {200}
    assert results[urls[1]] == results[station.url]


def test_api_key_with_a_byte_that_is_not_utf_8_stays_invalid(tiny_model, stack):
    client = connect_gateway(stack, [stack.enter_context(serve_fake_station(tiny_model, ["a"])).url])
    assert client.get("/v1/models", headers={"Authorization": b"Bearer a"}).status_code == 200
    assert_error(client.get("/v1/models", headers={"Authorization": b"Bearer a\xff"}), 401, "invalid_api_key")


@pytest.mark.parametrize("segment", ["..", "%2e%2E"])
def test_dot_segments_do_not_reach_other_paths(station, stack, segment):
    client = connect_gateway(stack, [station.url])
    assert_error(
        client.get("/", extensions={"target": f"/v1/{segment}/metrics".encode()}), 404, "unknown_url"
    )


@pytest.mark.parametrize("failure", [None, StreamError("generation_stalled", "Stalled.")])
def test_slow_result_keeps_its_headers(station, stack, monkeypatch, failure):
    run_connection = station._run_connection

    async def delay_connection(*arguments):
        await asyncio.sleep(4 * limits.KEEP_ALIVE_INTERVAL_S)
        await run_connection(*arguments)

    monkeypatch.setattr(station, "_run_connection", delay_connection)
    station.failure, station.token_limit = failure, failure and 1
    response = connect_gateway(stack, [station.url], retry_timeout_s=0).post(CHAT_PATH, json=create_body())
    assert response.headers["X-Stream-Id"] == "chatcmpl-s0"
    assert (response.status_code, response.headers.get("Retry-After")) == (
        (503, "2") if failure else (200, None)
    )


def test_error_of_a_responses_stream_keeps_its_event_type(station, stack):
    station.failure, station.token_limit = StreamError("numeric_overflow", "Overflow."), 1
    client, body = connect_gateway(stack, [station.url]), {"input": "Hello", "stream": True}
    relayed, direct = (
        client.post(f"{url}/v1/responses", json=body).text.split("\n\n")[-2] for url in ("", station.url)
    )
    assert relayed == direct and relayed.startswith("event: error\n")


def open_http_1_0_stream(stack, url, headers=""):
    body = json.dumps(create_body(stream=True))
    connection = stack.enter_context(socket.create_connection(("127.0.0.1", httpx.URL(url).port), 30))
    request = f"POST {CHAT_PATH} HTTP/1.0\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"
    connection.sendall(request.encode())
    return stack.enter_context(connection.makefile("rb"))


def test_http_1_0_stream_ends_although_its_client_asks_for_keep_alive(station, stack):
    url = connect_gateway(stack, [station.url]).base_url
    assert open_http_1_0_stream(stack, url, "Connection: keep-alive\r\n").read().endswith(b"data: [DONE]\n\n")


def test_stopped_gateway_resets_only_an_unfinished_http_1_0_stream(station, stack):
    with start_gateway([station.url]) as url:
        assert open_http_1_0_stream(stack, url).read().endswith(b"data: [DONE]\n\n")
        station.token_limit = 1
        reader = open_http_1_0_stream(stack, url)
        assert any(b"sequence_number" in line for line in reader)
    with pytest.raises(ConnectionResetError):
        reader.read()


@pytest.mark.parametrize("content_type", ["text/event-stream", "application/json"])
def test_gateway_closes_the_connection_of_a_stalled_reader(stack, monkeypatch, content_type):
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 0.2)
    monkeypatch.setattr("orbitmesh.client.gateway_limits.MAX_REQUEST_COUNT", 1)
    body = b'{"sequence_number": 0, "object": "%b"}' % (b"a" * 50_000)
    if content_type == "application/json":
        body = body.replace(b"a" * 50_000, b"a" * 16_000_000)
    else:
        body = b"data: %b\n\n" % body * 320 + b"data: [DONE]\n\n"
    head = f"HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nX-Stream-Id: a\r\n\r\n"
    hop = LastHop(responses={1: head.encode() + body})
    (refusing_socket := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))
    station_url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
    client = connect_gateway(stack, [stack.enter_context(hop.serve_link(station_url))])
    with socket.create_connection(("127.0.0.1", client.base_url.port), 30) as reader:
        reader.sendall(b"GET /v1/completions/a HTTP/1.1\r\nHost: a\r\n\r\n")
        assert reader.recv(12) == b"HTTP/1.1 200"
        wait_until(lambda: reader.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), 20)
    # The reset precedes the end of the handler, which releases the request's count.
    wait_until(lambda: client.get("/health").json()["error"]["code"] != "too_many_connections", 20)
    assert_error(client.get("/health"), 503, "stations_unreachable")
