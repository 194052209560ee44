import socket

import httpx
import pytest

from orbitmesh.dashboard import chat_proxy
from orbitmesh.protocol.streams import StreamError
from tests.dashboard.statuses import create_fault, create_stream, get_entry
from tests.support.api_requests import MESSAGES, parse_events
from tests.support.cluster import wait_until

CHAT = {"station": 0, "messages": MESSAGES, "max_tokens": 5}


@pytest.fixture
def client(dashboard):
    with httpx.Client(base_url=dashboard.url + "/dashboard", timeout=30, verify=False) as client:
        yield client


def test_lanes_list_their_stage_members(client):
    layers = ["embedding, layers 0 to 7", "layers 8 to 15", "layers 16 to 23", "layers 24 to 31, head"]
    assert client.get("/lanes").json() == [
        {"lane": 0, "epoch": 3, "stages": [[0, 32], [1, 33], [2, 34], [3, 35]], "layers": layers}
    ]


def test_unknown_file_and_station_are_refused(client):
    assert client.get("/static/routes.py").status_code == 404
    assert client.post("/chat", json=CHAT | {"station": 12}).status_code == 400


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


def test_refusal_and_lost_station_become_error_events(dashboard, client, monkeypatch):
    monkeypatch.setattr(chat_proxy, "RETRY_TIMEOUT_S", 0)
    dashboard.status["station_urls"] = [dashboard.station.url]
    dashboard.station.refusal = StreamError("overloaded", "The queue is full.")
    assert parse_events(client.post("/chat", json=CHAT).text)[-1]["error"]["code"] == "overloaded"
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        dashboard.status["station_urls"] = [f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"]
        failover, last_event = parse_events(client.post("/chat", json=CHAT).text)
        assert failover == {"failover": "The connection is broken."} and last_event["error"]["message"]
        state = client.get("/state").json()
        assert state["traffic"]["waiting_count"] == 0
        assert state["service"]["causes"] == ["only 0 of 12 stations answer HTTP requests in time"]


def test_chat_resumes_after_a_silent_connection(dashboard, client, monkeypatch):
    monkeypatch.setattr("orbitmesh.client.resumption.SILENCE_TIMEOUT_S", 0.5)
    dashboard.station.token_limit = 2
    text = ""
    with client.stream("POST", "/chat", json=CHAT) as response:
        for part in response.iter_text():
            text += part
            if "failover" in text:
                dashboard.station.token_limit = None
    *chunks, done = (event for event in parse_events(text) if "failover" not in event)
    assert ([chunk["sequence_number"] for chunk in chunks], done) == ([0, 1, 2, 3, 4], "[DONE]")


def test_fault_effects_follow_the_streams_that_a_fault_hit(dashboard, client):
    status = dashboard.status

    def get_effects(time):
        status["time"] = time
        effects = client.get("/state").json()["fault_effects"]
        return {effect["fault"]["action"]: effect["streams"] for effect in effects}

    get_entry(status, "station-00")["details"]["streams"] = [create_stream("a", 5)]
    assert get_effects(0.0) == {"kill": None}
    status["faults"] += [
        create_fault("pause", nodes=["station-00"], start_time=1.0),
        create_fault("cut", links=[["sat-00-03", "sat-00-04"]], start_time=1.0),
        create_fault("drop", links=[["sat-00-03", "sat-01-03"]], start_time=1.0),
    ]
    get_entry(status, "station-00")["state"] = "paused"
    effects = get_effects(2.0)
    assert effects["cut"] == [] and effects["drop"] == effects["pause"]
    assert [(before["id"], after) for before, after in effects["pause"]] == [("a", None)]
    get_entry(status, "station-00").update(
        state="running", details={"streams": [create_stream("a", 9, None, "stopped")]}
    )
    get_entry(status, "station-01")["details"]["streams"] = [create_stream("a", 7)]
    ((before, after),) = get_effects(4.0)["pause"]
    assert (before["station"], after["station"], after["token_count"]) == (1056, 1057, 7)
    status["faults"].append(create_fault("isolate", nodes=["store-0"], start_time=5.0))
    get_entry(status, "station-01")["details"]["streams"] = [create_stream("a", 7, None, "stopped")]
    effects = get_effects(6.0)
    assert [effects[action][0][1]["state"] for action in ("pause", "isolate")] == ["decoding", "stopped"]
    assert get_effects(100.0)["pause"] is None
