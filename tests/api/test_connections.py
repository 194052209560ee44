import contextlib
import http.client
import json
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import psutil
import pytest

from orbitmesh.api import limits
from orbitmesh.api.openai.completion_formatter import CompletionFormatter
from tests.support.api_requests import CHAT_PATH, create_body, open_socket, parse_events
from tests.support.cluster import wait_until
from tests.support.fake_station import serve_fake_station


@contextlib.contextmanager
def send_request(station, **fields):
    """Send a chat request without reading the response."""
    with contextlib.closing(
        http.client.HTTPConnection("127.0.0.1", httpx.URL(station.url).port)
    ) as connection:
        connection.request("POST", CHAT_PATH, json.dumps(create_body(**fields)))
        yield connection


def assert_closed_by_server(client_socket):
    with contextlib.suppress(ConnectionResetError):
        assert client_socket.recv(1) == b""


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("is_admitting", [True, False])
def test_disconnect_cancels_the_subscription(station, is_streaming, is_admitting):
    station.token_limit, station.is_admitting = 1, is_admitting
    with send_request(station, stream=is_streaming):
        wait_until(lambda: station.tasks)
    wait_until(lambda: not station.tasks)


@pytest.mark.parametrize(("method", "choice_count"), [("GET", 1), ("POST", 1), ("POST", 2)])
def test_time_before_the_station_reads_a_request_counts_as_elapsed(
    station, client, monkeypatch, method, choice_count
):
    """A health check blocks the event loop, so the second connection waits in the kernel's backlog."""
    completion_id = client.post(CHAT_PATH, json=create_body()).json()["id"]
    is_blocked, may_continue = threading.Event(), threading.Event()

    def block_event_loop():
        is_blocked.set()
        may_continue.wait(30)

    monkeypatch.setattr(station, "find_unavailable_reason", block_event_loop)
    connection = http.client.HTTPConnection("127.0.0.1", httpx.URL(station.url).port)
    with ThreadPoolExecutor() as executor, contextlib.closing(connection):
        executor.submit(client.get, "/health")
        assert is_blocked.wait(30)
        start_time = time.monotonic()
        if method == "GET":
            connection.request(method, f"{CHAT_PATH}/{completion_id}?stream=true")
        else:
            connection.request(method, CHAT_PATH, json.dumps(create_body(n=choice_count)))
        time.sleep(0.5)
        may_continue.set()
        assert connection.getresponse().status == 200
    assert 0.25 < station.elapsed_times_s[1] < time.monotonic() - start_time + 0.25


def test_idle_stream_gets_repeated_keep_alive_comments(station, client, monkeypatch):
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.02)
    station.token_limit = 1
    text = ""
    with client.stream("POST", CHAT_PATH, json=create_body(stream=True)) as response:
        for part in response.iter_text():
            text += part
            if text.count(": keep-alive\n\n") >= 3:
                station.token_limit = None
    assert len(parse_events(text)) == 4


def test_slow_reader_is_suspended_while_others_are_served(station, client, monkeypatch):
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.05)
    monkeypatch.setattr(limits, "SLOW_READER_TIMEOUT_S", 0.5)
    station.trace_length, station.token_limit = 500, 1500
    with send_request(station, stream=True, return_trace=True, max_tokens=2000) as connection:
        wait_until(lambda: station.tasks)
        assert client.post(CHAT_PATH, json=create_body()).status_code == 200
        wait_until(lambda: not station.tasks)
        *chunks, error = parse_events(connection.getresponse().read().decode())
    assert [chunk["sequence_number"] for chunk in chunks] == list(range(len(chunks)))
    assert len(chunks) < station.token_limit
    assert error["error"]["code"] == "slow_reader"


def test_client_that_never_reads_loses_its_socket(station, monkeypatch):
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 0.1)
    station.trace_length, station.token_limit = 500, 1500
    with send_request(station, stream=True, return_trace=True, max_tokens=2000) as connection:
        wait_until(lambda: "s0" in station.saved_streams and station.saved_streams["s0"].saved_count)
        wait_until(lambda: not station.tasks)
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            connection.getresponse().read()


def test_steady_reader_keeps_its_socket_beyond_the_write_timeout(station, monkeypatch):
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 1.5)
    station.trace_length = 500
    with send_request(station, return_trace=True, max_tokens=1000) as connection:
        response = connection.getresponse()
        expected_count, byte_count = response.length, 0
        while data := response.read(expected_count // 100):
            byte_count += len(data)
            time.sleep(0.03)
    assert byte_count == expected_count


@pytest.mark.parametrize("is_reading", [True, False])
def test_idle_timeout_discards_no_unsent_event(tiny_model, monkeypatch, is_reading):
    """One event exceeds the kernel's buffers, so the response is complete while the transport holds it."""
    monkeypatch.setattr(limits, "IDLE_TIMEOUT_S", 0.5)
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 60 if is_reading else 0.1)
    final_events = b": %b\n\ndata: [DONE]\n\n" % (b"x" * 2**25)
    monkeypatch.setattr(CompletionFormatter, "encode_final_events", lambda *_: final_events)
    with serve_fake_station(tiny_model) as station, send_request(station, stream=True) as connection:
        response = connection.getresponse()
        time.sleep(1.5)
        if is_reading:
            assert response.read().endswith(final_events)
        else:
            wait_until(lambda: not is_open_at_server(connection.sock))


def test_http_1_0_stream_is_reset_only_if_its_final_events_are_cut(station, monkeypatch):
    final_events = b": %b\n\ndata: [DONE]\n\n" % (b"x" * 2**25)
    monkeypatch.setattr(CompletionFormatter, "encode_final_events", lambda *_: final_events)
    body = json.dumps(create_body(stream=True))
    request = f"POST {CHAT_PATH} HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    with open_socket(station) as client_socket, client_socket.makefile("rb") as reader:
        client_socket.sendall(request)
        assert reader.read().endswith(final_events)
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 0.1)
    with open_socket(station) as client_socket, client_socket.makefile("rb") as reader:
        client_socket.sendall(request)
        poller = select.poll()
        poller.register(client_socket, select.POLLHUP)
        assert poller.poll(30_000)
        with pytest.raises(ConnectionResetError):
            reader.read()


def is_open_at_server(client_socket):
    return any(item.raddr == client_socket.getsockname() for item in psutil.Process().net_connections("tcp"))


def test_tokenizing_does_not_block_a_stream(station, client, monkeypatch):
    started, released = threading.Event(), threading.Event()

    def encode_slowly(text, add_special_tokens):
        started.set()
        assert released.wait(30)
        return [5]

    station.token_limit = 0
    with (
        ThreadPoolExecutor() as pool,
        client.stream("POST", CHAT_PATH, json=create_body(stream=True)) as response,
    ):
        monkeypatch.setattr(station.tokenizer, "encode_text", encode_slowly)
        tokenizing = pool.submit(client.post, "/tokenize", json={"prompt": "text"})
        assert started.wait(30)
        station.token_limit = None
        assert parse_events(response.read().decode())[-1] == "[DONE]"
        released.set()
    assert tokenizing.result().json()["tokens"] == [5]


@pytest.mark.parametrize("data", [b"", b"POST /tokenize HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{"])
def test_incomplete_request_times_out(station, monkeypatch, data):
    monkeypatch.setattr(limits, "REQUEST_TIMEOUT_S", 0.05)
    with open_socket(station) as client_socket:
        client_socket.sendall(data)
        assert_closed_by_server(client_socket)


def test_request_timeout_does_not_end_a_stream(station, client, monkeypatch):
    monkeypatch.setattr(limits, "REQUEST_TIMEOUT_S", 1.0)
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 1.2)
    station.token_limit = 0
    with client.stream("POST", CHAT_PATH, json=create_body(stream=True)) as response:
        assert next(response.iter_lines()) == ": keep-alive"


def test_oversized_headers_are_refused(station):
    with open_socket(station) as client_socket:
        client_socket.sendall(b"GET /health HTTP/1.1\r\nX: ".ljust(limits.MAX_HEADER_BYTES + 1, b"a"))
        assert client_socket.recv(100).startswith(b"HTTP/1.1 400")


def test_steady_reader_of_a_stream_is_no_slow_reader(station, monkeypatch):
    monkeypatch.setattr(limits, "SLOW_READER_TIMEOUT_S", 1.5)
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.1)
    station.trace_length = 500
    with send_request(station, stream=True, return_trace=True, max_tokens=400) as connection:
        response = connection.getresponse()
        for _ in range(150):
            response.read(8192)
            time.sleep(0.02)
        assert response.read().endswith(b"[DONE]\n\n")
