"""A wrong key, or one key's streams, leave the gateway to the others."""

import json
import select
import socket
from contextlib import ExitStack

import httpx
import pytest

from orbitmesh.client import gateway_limits
from tests.clients.test_proxy_responses import connect_gateway
from tests.support.api_requests import CHAT_PATH, create_body
from tests.support.cluster import wait_until
from tests.support.fake_station import serve_fake_station
from tests.support.last_hop import LastHop

BODY = json.dumps(create_body(stream=True)).encode()
REQUEST_COUNT = 8


@pytest.fixture
def site(tiny_model, monkeypatch):
    """Yield the station, the last hop, a client with the key b, and a function that sends raw requests."""
    monkeypatch.setattr(gateway_limits, "MAX_REQUEST_COUNT", REQUEST_COUNT)
    with serve_fake_station(tiny_model, ["a", "b"]) as station, ExitStack() as stack:
        hop = LastHop()
        client = connect_gateway(stack, [stack.enter_context(hop.serve_link(station.url))], 60)
        client.headers["Authorization"] = "Bearer b"

        def send_request(key, body=BODY, missing_count=0):
            connection = stack.enter_context(
                socket.create_connection(("127.0.0.1", client.base_url.port), 30)
            )
            head = f"POST {CHAT_PATH} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n"
            connection.sendall(f"{head}Content-Length: {len(body) + missing_count}\r\n\r\n".encode() + body)
            return connection

        yield station, hop, client, send_request


def list_answered(connections):
    return select.select(connections, [], [], 0)[0]


def assert_served(client):
    assert client.get("/health").status_code == 200
    assert client.post("/tokenize", json={"prompt": "a"}).status_code == 200


def test_streams_of_one_key_hold_half_of_the_requests(site):
    station, _, client, send_request = site
    station.token_limit = 1
    statuses = [send_request("a").recv(12)[-3:] for _ in range(REQUEST_COUNT)]
    assert statuses == [b"200"] * 4 + [b"429"] * 4
    assert_served(client)


def test_incomplete_bodies_hold_no_request_and_lose_their_buffers(site, monkeypatch):
    _, _, client, send_request = site
    monkeypatch.setattr(gateway_limits, "MAX_INCOMPLETE_BODY_BYTES", 10_000)
    connections = [send_request(f"wrong-{index}", bytes(1000), 1) for index in range(12)]
    wait_until(lambda: len(list_answered(connections)) == 2)
    assert_served(client)
    assert [connection.recv(12)[-3:] for connection in list_answered(connections)] == [b"429"] * 3


def test_keys_that_no_station_has_accepted_share_as_one_during_an_outage(site):
    _, hop, client, send_request = site
    assert_served(client)
    hop.responses = dict.fromkeys(range(1000), b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
    connections = [send_request(f"wrong-{index}") for index in range(REQUEST_COUNT)]
    wait_until(lambda: len(list_answered(connections)) == 4)
    waiting = send_request("b")
    assert client.get("/health").status_code == 503
    hop.responses = {}
    assert waiting.recv(12)[-3:] == b"200"


@pytest.mark.parametrize("time_scale", [1.0, 4.0])
def test_station_reports_its_time_scale_and_progress(tiny_model, time_scale):
    with serve_fake_station(tiny_model, time_scale=time_scale) as station:
        station.token_limit = 1
        options = {"content": BODY, "headers": {"X-Result-Events": "true"}, "timeout": 30}
        with httpx.stream("POST", station.url + CHAT_PATH, **options) as response:
            assert float(response.headers.get("X-Time-Scale", 1)) == time_scale
            assert ": token_count 1" in response.iter_lines()
