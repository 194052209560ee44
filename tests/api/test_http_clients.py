"""What ordinary clients, proxies and load balancers send."""

import codecs
import gzip
import json

import pytest

from orbitmesh.api import limits
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, open_socket, parse_events
from tests.support.cluster import wait_until

BODY = json.dumps(create_body(stream=True)).encode()
CHUNKED_BODY = b"".join(b"%x\r\n%b\r\n" % (len(part), part) for part in (BODY[:9], BODY[9:], b""))
UPGRADE_HEADERS = {"Connection": "Upgrade, HTTP2-Settings", "Upgrade": "h2c", "HTTP2-Settings": "AAMAAABk"}
"""Sent by `curl --http2` and by Java's HttpClient."""


def encode_request(target=CHAT_PATH, version="1.1", headers=()):
    lines = [f"POST {target} HTTP/{version}", "Host: a", f"Content-Length: {len(BODY)}", *headers]
    return "\r\n".join([*lines, "\r\n"]).encode() + BODY


def read_until_closed(client_socket):
    return b"".join(iter(lambda: client_socket.recv(65536), b""))


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize(
    "headers",
    [
        UPGRADE_HEADERS,
        {"Connection": "upgrade", "Upgrade": "websocket"},
        {"Connection": "upgrade"},
        {"Expect": "100-continue"},
        {"Content-Type": "application/x-www-form-urlencoded", "Content-Encoding": "identity"},
        {"X-Forwarded-For": "192.0.2.1", "Via": "1.1 proxy", "TE": "trailers", "Cookie": "a" * 20_000},
    ],
)
def test_headers_do_not_change_the_reply(client, headers, is_chunked):
    for _ in range(2):  # The second request reuses the connection.
        content = iter([BODY[:9], BODY[9:]]) if is_chunked else BODY
        events = parse_events(client.post(CHAT_PATH, content=content, headers=headers).text)
        assert (len(events), events[-1]) == (4, "[DONE]")


@pytest.mark.parametrize("target", [CHAT_PATH + "/", CHAT_PATH + "?api-version=1", "http://a" + CHAT_PATH])
def test_equivalent_targets_reach_the_endpoint(station, target):
    with open_socket(station) as client_socket:
        client_socket.sendall(encode_request(target, headers=["Connection: close"]))
        assert b"data: [DONE]" in read_until_closed(client_socket)


def test_pipelined_requests_are_answered_in_order(station):
    with open_socket(station) as client_socket:
        client_socket.sendall(encode_request() * 80 + encode_request(headers=["Connection: close"]))
        lines = read_until_closed(client_socket).decode().splitlines()
    stream_ids = [line.split()[1] for line in lines if line.startswith("x-stream-id")]
    assert stream_ids == [f"chatcmpl-s{index}" for index in range(81)]
    assert lines.count("data: [DONE]") == 81


def test_http_1_0_stream_has_no_chunk_framing(station):
    with open_socket(station) as client_socket:
        client_socket.sendall(encode_request(version="1.0"))
        _, _, body = read_until_closed(client_socket).partition(b"\r\n\r\n")
    assert len(parse_events(body.decode())) == 4


def test_cut_http_1_0_stream_ends_in_a_reset(station, monkeypatch):
    monkeypatch.setattr(limits, "WRITE_TIMEOUT_S", 0.1)
    station.trace_length, station.token_limit = 500, 1500
    body = json.dumps(create_body(stream=True, return_trace=True, max_tokens=2000)).encode()
    with open_socket(station) as client_socket:
        client_socket.sendall(
            b"POST %b HTTP/1.0\r\nContent-Length: %d\r\n\r\n" % (CHAT_PATH.encode(), len(body))
        )
        client_socket.sendall(body)
        assert client_socket.recv(1)
        wait_until(lambda: not station.tasks)
        with pytest.raises(ConnectionResetError):
            read_until_closed(client_socket)


def test_request_with_two_framings_closes_the_connection(station):
    head = encode_request(headers=["Transfer-Encoding: chunked"]).removesuffix(BODY)
    with open_socket(station) as client_socket:
        client_socket.sendall(head + CHUNKED_BODY + encode_request())
        assert read_until_closed(client_socket).count(b"HTTP/1.1 ") == 1


@pytest.mark.parametrize("method", ["HEAD", "OPTIONS"])
def test_load_balancers_can_check_health(station, client, method):
    assert client.request(method, "/health").status_code == 200
    station.is_healthy = False
    assert client.request(method, "/health").status_code == 503


def test_body_encodings_are_read_or_named(client):
    assert client.post(CHAT_PATH, content=codecs.BOM_UTF8 + BODY + b"\r\n").status_code == 200
    response = client.post(CHAT_PATH, content=BODY.decode().encode("utf-16"))
    assert_error(response, 400, "invalid_json")
    assert "UTF-16" in response.text
    response = client.post(CHAT_PATH, content=gzip.compress(BODY), headers={"Content-Encoding": "gzip"})
    assert_error(response, 415, "unsupported_encoding", "Content-Encoding")
