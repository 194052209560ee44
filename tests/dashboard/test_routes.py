import socket

import httpx
import pytest

from orbitmesh.protocol.streams import StreamError
from tests.support.api_requests import MESSAGES, parse_events
from tests.support.cluster import wait_until

CHAT = {"station": 0, "messages": MESSAGES, "max_tokens": 5}


@pytest.fixture
def client(dashboard):
    with httpx.Client(base_url=dashboard.url + "/dashboard", timeout=30, verify=False) as client:
        yield client


def test_lanes_list_their_stage_members(client):
    assert client.get("/lanes").json() == [
        {"lane": 0, "epoch": 3, "stages": [[0, 32], [1, 33], [2, 34], [3, 35]]}
    ]


def test_unknown_file_and_station_are_refused(client):
    assert client.get("/static/routes.py").status_code == 404
    assert client.post("/chat", json=CHAT | {"station": 1}).status_code == 400


def test_chat_is_relayed_with_the_api_key_and_appears_in_the_traffic(dashboard, client):
    assert client.get("/state").json()["traffic"]["p50_s"] is None
    *chunks, done = parse_events(client.post("/chat", json=CHAT).text)
    assert ([len(chunk["trace"]) for chunk in chunks], done) == ([4] * 5, "[DONE]")
    dashboard.status["time"] = 2.0
    traffic = client.get("/state").json()["traffic"]
    assert (traffic["tokens_per_s"], traffic["waiting_count"]) == (2.5, 2)
    assert 0 < traffic["p50_s"] <= traffic["p99_s"]


def test_closing_the_chat_disconnects_from_the_station(dashboard, client):
    dashboard.station.token_limit = 1
    with client.stream("POST", "/chat", json=CHAT):
        wait_until(lambda: dashboard.station.tasks)
    wait_until(lambda: not dashboard.station.tasks)


def test_refusal_and_lost_station_become_error_events(dashboard, client):
    dashboard.station.refusal = StreamError("overloaded", "The queue is full.")
    assert parse_events(client.post("/chat", json=CHAT).text)[0]["error"]["code"] == "overloaded"
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        dashboard.status["station_urls"] = [f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"]
        assert parse_events(client.post("/chat", json=CHAT).text)[0]["error"]["code"] == "not_ready"
        assert client.get("/state").json()["traffic"]["waiting_count"] == 0
