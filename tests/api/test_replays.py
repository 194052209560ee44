"""A replay advances at its client's pace, and its memory counts against the API key's share."""

import httpx
import pytest

from orbitmesh.api import limits
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, open_socket, parse_events
from tests.support.cluster import wait_until
from tests.support.fake_station import get_token_text, serve_fake_station

TOKEN_COUNT = 1500


def create_traced_stream(client):
    """Return the URL of a finished stream."""
    body = create_body(max_tokens=TOKEN_COUNT, return_trace=True, stream=True)
    return f"{CHAT_PATH}/{client.post(CHAT_PATH, json=body).headers['x-stream-id']}"


def test_replay_of_several_pages_is_whole(client):
    url = create_traced_stream(client)
    *chunks, done = parse_events(client.get(url, params={"stream": True}).text)
    assert ([chunk["sequence_number"] for chunk in chunks], done) == (list(range(TOKEN_COUNT)), "[DONE]")
    content = client.get(url).json()["choices"][0]["message"]["content"]
    assert content == "".join(map(get_token_text, range(TOKEN_COUNT)))


def test_replay_of_several_pages_has_the_traces_of_the_live_response(client):
    live = client.post(CHAT_PATH, json=create_body(max_tokens=TOKEN_COUNT, return_trace=True)).json()
    assert len(live["traces"]) == TOKEN_COUNT and all(live["traces"])
    assert client.get(f"{CHAT_PATH}/{live['id']}").json() == live


def test_unread_replay_stops_reading_pages(client, station, monkeypatch):
    url = create_traced_stream(client)
    station.trace_length = 500
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.1)
    monkeypatch.setattr(limits, "SLOW_READER_TIMEOUT_S", 0.3)
    with open_socket(station) as client_socket:
        client_socket.sendall(f"GET {url}?stream=true HTTP/1.1\r\nHost: station\r\n\r\n".encode())
        wait_until(lambda: station.replayed_count and not station.tasks)
    assert station.replayed_count < TOKEN_COUNT / 2


def test_replay_beyond_the_memory_share_is_refused_before_it_is_loaded(tiny_model, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BUFFERED_BYTES", 400_000)
    with serve_fake_station(tiny_model) as station, httpx.Client(base_url=station.url) as client:
        url = create_traced_stream(client)
        assert_error(client.get(url), 429, "too_many_connections")
        assert station.replayed_count <= 300
        assert client.get(url, params={"stream": True}).text.endswith("[DONE]\n\n")


@pytest.mark.parametrize("is_streaming", [True, False])
def test_cancelled_stream_ends_with_its_held_text(client, station, is_streaming):
    url = f"{CHAT_PATH}/{client.post(CHAT_PATH, json=create_body()).json()['id']}"
    (stream,) = station.saved_streams.values()
    stream.saved_count, stream.is_deleted, stream.held_text = 1, True, "held"
    response = client.get(url, params={"stream": is_streaming})
    if is_streaming:
        text = "".join(chunk["choices"][0]["delta"]["content"] for chunk in parse_events(response.text)[:-1])
    else:
        text = response.json()["choices"][0]["message"]["content"]
    assert text == get_token_text(0) + "held"
