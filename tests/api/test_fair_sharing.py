"""One client's requests and sockets leave room for another's."""

import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from orbitmesh.api import limits
from orbitmesh.api.http.fair_sharing import FairQueue
from orbitmesh.api.openai import grammar_checker
from orbitmesh.api.openai.completion_formatter import CompletionFormatter
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, open_socket, parse_events
from tests.support.cluster import wait_until
from tests.support.fake_station import serve_fake_station


@pytest.fixture
def start_station(tiny_model, monkeypatch):
    """Return a function that starts a station with other limits, and returns it with a client per key."""
    with contextlib.ExitStack() as stack:

        def start(**limit_values):
            for name, value in limit_values.items():
                monkeypatch.setattr(limits, name, value, raising=False)
            station = stack.enter_context(serve_fake_station(tiny_model, ["a", "b"]))
            clients = [
                httpx.Client(base_url=station.url, headers={"Authorization": f"Bearer {key}"}, timeout=30)
                for key in "ab"
            ]
            return station, *map(stack.enter_context, clients)

        yield start


def count_open_requests(client):
    line = next(line for line in client.get("/metrics").iter_lines() if line.startswith("orbitmesh:open"))
    return float(line.split()[1])


def test_queue_shares_time_and_gives_an_idle_client_no_credit():
    queue, durations, served = FairQueue(), {"slow": 10.0, "fast": 1.0}, []

    def serve_items(count):
        for _ in range(count):
            served.append(queue.pop_item()[0])
            queue.charge_time(served[-1], durations[served[-1]])

    for index in range(100):
        queue.push_item("slow", index)
    serve_items(50)
    for index in range(100):
        queue.push_item("fast", index)
    serve_items(55)
    assert served[50:].count("slow") == 5  # 50 s for each client.


def test_share_of_requests_leaves_sockets_under_a_low_limit(start_station):
    station, first, second = start_station(MAX_SOCKET_COUNT=16)
    station.token_limit = 1
    with contextlib.ExitStack() as stack:
        responses = [
            stack.enter_context(first.stream("POST", CHAT_PATH, json=create_body(stream=True)))
            for _ in range(16)
        ]
        assert [response.status_code for response in responses] == [200] * 7 + [429] * 9
        assert (second.get("/v1/models").status_code, second.get("/health").status_code) == (200, 200)


def test_request_counts_until_its_final_events_are_sent(start_station, monkeypatch):
    """The final events exceed the kernel's buffers, and their socket cannot be evicted."""
    final_events = b": final %b\n\ndata: [DONE]\n\n" % (b"x" * 2**25)
    monkeypatch.setattr(CompletionFormatter, "encode_final_events", lambda *_: final_events)
    _, first, second = start_station(MAX_REQUEST_COUNT=2)
    with first.stream("POST", CHAT_PATH, json=create_body(stream=True)) as response:
        pieces, data = response.iter_bytes(), b""
        while b": final" not in data:
            data += next(pieces)
        assert_error(first.get("/v1/models"), 429, "too_many_connections")
        assert second.get("/v1/models").status_code == 200
        assert (data + b"".join(pieces)).endswith(final_events)
    wait_until(lambda: count_open_requests(second) == 0)


def test_one_key_cannot_take_all_requests(start_station):
    station, first, second = start_station(MAX_REQUEST_COUNT=4)
    station.token_limit = 1
    with contextlib.ExitStack() as stack:
        responses = [
            stack.enter_context(first.stream("POST", CHAT_PATH, json=create_body(stream=True)))
            for _ in range(4)
        ]
        assert second.get("/v1/models").status_code == 200
        assert [response.status_code for response in responses] == [200, 200, 429, 429]
        assert_error(first.get("/v1/models"), 429, "too_many_connections")
        assert first.get("/health").status_code == 200
    wait_until(lambda: first.get("/v1/models").status_code == 200)


def test_one_key_cannot_take_all_memory_for_bodies(start_station):
    station, first, second = start_station(MAX_BUFFERED_BYTES=100_000)
    body = {"prompt": "a", "padding": "a" * 20_000}
    with open_socket(station) as upload:
        upload.sendall(b"POST /tokenize HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer a\r\n")
        upload.sendall(b"Content-Length: 45000\r\nExpect: 100-continue\r\n\r\n")
        assert upload.recv(100).startswith(b"HTTP/1.1 100")
        assert_error(first.post("/tokenize", json=body), 429, "too_many_connections")
        assert second.post("/tokenize", json=body).status_code == 200
    wait_until(lambda: first.post("/tokenize", json=body).status_code == 200)


def test_unread_response_counts_against_its_key(start_station):
    station, first, second = start_station(MAX_BUFFERED_BYTES=40_000_000)
    station.trace_length = 200
    body = create_body(max_tokens=1100, return_trace=True)  # 15 MB, which exceeds the kernel's buffers.
    with first.stream("POST", CHAT_PATH, json=body):
        refusal = first.post(CHAT_PATH, json=body)
        assert_error(refusal, 429, "too_many_connections")
        assert second.post(CHAT_PATH, json=body).status_code == 200
    wait_until(lambda: first.get(f"{CHAT_PATH}/{refusal.headers['x-stream-id']}").status_code == 200)


@pytest.mark.parametrize("data", [b"", b"GET /health HTTP/1.1\r\nHost: a\r\n\r\n"])
def test_idle_sockets_are_evicted_for_new_ones(start_station, data):
    station, first, second = start_station(MAX_SOCKET_COUNT=8, REQUEST_TIMEOUT_S=600)
    station.token_limit = 1
    with contextlib.ExitStack() as stack:
        response = stack.enter_context(first.stream("POST", CHAT_PATH, json=create_body(stream=True)))
        idle_sockets = []
        for _ in range(30):
            idle_sockets.append(stack.enter_context(open_socket(station)))
            idle_sockets[-1].sendall(data)
            assert not data or idle_sockets[-1].recv(1)
        assert second.get("/v1/models").status_code == 200
        with contextlib.suppress(ConnectionResetError):
            while idle_sockets[0].recv(1000):
                pass
        station.token_limit = None
        assert parse_events(response.read().decode())[-1] == "[DONE]"


def test_request_waits_for_one_tokenization_of_another_key(start_station, monkeypatch):
    station, first, second = start_station()
    released, prompts = threading.Event(), []

    def encode_text(text, *_, **__):
        assert released.wait(30)
        prompts.append(text)
        return [5]

    monkeypatch.setattr(station.tokenizer, "encode_text", encode_text)
    body = b'{"prompt": "second"}'
    head = b"POST /tokenize HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer b\r\nContent-Length: %d\r\n\r\n"
    with ThreadPoolExecutor(10) as pool, open_socket(station) as second_socket:
        results = [pool.submit(first.post, "/tokenize", json={"prompt": "first"}) for _ in range(10)]
        wait_until(lambda: count_open_requests(second) == 10)
        second_socket.sendall(head % len(body) + body)  # In one segment, so it is queued once it is open.
        wait_until(lambda: count_open_requests(second) == 11)
        released.set()
        assert second_socket.recv(100).startswith(b"HTTP/1.1 200")
    assert {result.result().status_code for result in results} == {200}
    assert prompts.index("second") <= 2


def test_compilations_delay_no_plain_request_and_their_queue_has_a_timeout(start_station, monkeypatch):
    _, first, _ = start_station(PARSE_QUEUE_TIMEOUT_S=1.0)
    released, grammars = threading.Event(), []

    def check_grammar(_tokenizer, _vocabulary_size, grammar):
        grammars.append(grammar)
        assert released.wait(30)

    def send_schema(value):
        response_format = {"type": "json_schema", "json_schema": {"schema": {"const": value}}}
        return first.post(CHAT_PATH, json=create_body(response_format=response_format))

    monkeypatch.setattr(grammar_checker, "check_grammar", check_grammar)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(send_schema, 0)
        wait_until(lambda: grammars)
        assert first.post(CHAT_PATH, json=create_body()).status_code == 200
        assert_error(send_schema(1), 429, "too_many_connections")
        released.set()
    assert (result.result().status_code, send_schema(0).status_code, len(grammars)) == (200, 200, 1)


def test_concurrent_scrapes_share_renderings_and_yield_to_a_key(start_station, monkeypatch):
    station, first, _ = start_station()
    get_counts, status_calls = station.get_counts, []
    monkeypatch.setattr(station, "get_counts", lambda: status_calls.append(None) or get_counts())
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(open_socket(station)) for _ in range(300)]
        for client_socket in sockets:
            client_socket.sendall(b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n")
        assert first.post(CHAT_PATH, json=create_body()).status_code == 200
        assert {client_socket.recv(12, socket.MSG_WAITALL) for client_socket in sockets} == {b"HTTP/1.1 200"}
    assert len(status_calls) < len(sockets) / 2
