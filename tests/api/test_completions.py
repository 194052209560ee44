from typing import get_args

import pytest

from orbitmesh.protocol.http_codes import STATUS_BY_CODE
from orbitmesh.protocol.streams import ErrorCode, StreamError
from tests.support.api_requests import (
    BODY_BY_PATH,
    CHAT_PATH,
    MESSAGES,
    assert_error,
    create_body,
    parse_events,
)
from tests.support.fake_station import get_token_text

ALL_OPTIONS = {"stream_options": {"include_usage": True}, "return_token_ids": True, "return_trace": True}
for_both_paths = pytest.mark.parametrize("path", BODY_BY_PATH)


def test_chat_stream_has_one_token_per_chunk_then_usage_then_done(station, client):
    response = client.post(CHAT_PATH, json=create_body(stream=True, **ALL_OPTIONS))
    *chunks, usage, done = parse_events(response.text)
    prompt = station.tokenizer.encode_chat(MESSAGES)
    assert response.headers["content-type"].startswith("text/event-stream")
    assert {chunk["id"] for chunk in [*chunks, usage]} == {response.headers["x-stream-id"]}
    assert [(chunk["sequence_number"], chunk["epoch"], chunk["state_digest"]) for chunk in chunks] == [
        (0, 7, "0000"),
        (1, 7, "0001"),
        (2, 7, "0002"),
    ]
    choices = [chunk["choices"][0] for chunk in chunks]
    assert [choice["delta"].get("role") for choice in choices] == ["assistant", None, None]
    assert [choice["delta"]["content"] for choice in choices] == [get_token_text(index) for index in range(3)]
    assert [choice["finish_reason"] for choice in choices] == [None, None, "length"]
    assert [choice["token_ids"] for choice in choices] == [[100], [101], [102]]
    assert [chunk.get("prompt_token_ids") for chunk in chunks] == [prompt, None, None]
    assert chunks[2]["trace"][1] == {"layer": 0, "block": "expert-3", "satellite": "sat-00-01", "epoch": 7}
    assert usage["choices"] == []
    assert usage["usage"] == {
        "prompt_tokens": len(prompt),
        "completion_tokens": 3,
        "total_tokens": len(prompt) + 3,
        "prompt_tokens_details": {"cached_tokens": 0},
    }
    assert done == "[DONE]"


@for_both_paths
def test_optional_fields_are_absent_unless_requested(client, path):
    text = client.post(path, json=create_body(path, stream=True)).text
    assert len(parse_events(text)) == 4
    assert not any(name in text for name in ("usage", "token_ids", "trace"))


def test_response_without_streaming_has_the_extensions_as_lists(client):
    completion = client.post(
        "/v1/completions", json={"prompt": [5, 6], "max_tokens": 2, **ALL_OPTIONS}
    ).json()
    assert completion["choices"][0]["token_ids"] == [100, 101]
    assert completion["choices"][0]["prompt_token_ids"] == [5, 6]
    assert (completion["epochs"], completion["state_digests"]) == ([7, 7], ["0000", "0001"])
    assert [len(trace) for trace in completion["traces"]] == [4, 4]


@for_both_paths
def test_resume_continues_with_the_original_options(station, client, path):
    station.token_limit, station.failure = 2, StreamError("context_lost", "Lost.")
    first, second, error = parse_events(
        client.post(path, json=create_body(path, stream=True, **ALL_OPTIONS)).text
    )
    assert error == {
        "error": {"message": "Lost.", "type": "server_error", "param": None, "code": "context_lost"}
    }
    station.token_limit = None
    url = f"{path}/{first['id']}"
    replayed, last, usage, done = parse_events(client.get(url + "?stream=true&starting_after=0").text)
    assert replayed == second
    assert (last["sequence_number"], usage["usage"]["completion_tokens"], done) == (2, 3, "[DONE]")
    assert parse_events(client.get(url + "?stream=true").text) == [first, second, last, usage, done]
    assert parse_events(client.get(url + "?stream=true&starting_after=2").text) == [usage, done]
    assert client.get(url).json()["choices"][0]["token_ids"] == [100, 101, 102]


@for_both_paths
def test_delete_ends_an_open_stream_with_a_finish_reason(station, client, path):
    station.token_limit = 0
    with client.stream("POST", path, json=create_body(path, stream=True)) as response:
        assert client.delete(f"{path}/{response.headers['x-stream-id']}").json()["deleted"] is True
        chunk, done = parse_events(response.read().decode())
    (choice,) = chunk["choices"]
    assert (choice["finish_reason"], choice["stop_reason"], done) == ("length", "cancelled", "[DONE]")


@pytest.mark.parametrize("method", ["GET", "DELETE"])
def test_unknown_stream_is_not_found(client, method):
    client.post(CHAT_PATH, json=create_body())
    for completion_id in ("chatcmpl-missing", "cmpl-s0", "chatcmpl-%00", "chatcmpl-" + "s" * 200):
        assert_error(client.request(method, f"{CHAT_PATH}/{completion_id}"), 404, "stream_not_found")


@pytest.mark.parametrize("is_streaming", [True, False])
def test_refusal_sets_the_status(station, client, is_streaming):
    statuses = {
        "overloaded": 429,
        "no_lane_available": 503,
        "model_changed": 410,
        "idempotency_conflict": 422,
    }
    for code, status in statuses.items():
        station.refusal = StreamError(code, "Refused.")
        assert_error(client.post(CHAT_PATH, json=create_body(stream=is_streaming)), status, code)


def test_failure_without_streaming_is_an_error_that_names_the_stream(station, client):
    station.token_limit, station.failure = 2, StreamError("generation_stalled", "Stalled.")
    response = client.post(CHAT_PATH, json=create_body())
    assert_error(response, 503, "generation_stalled")
    assert response.headers["x-stream-id"] == "chatcmpl-s0"


def test_every_stream_error_has_a_status():
    assert set(get_args(ErrorCode)) <= set(STATUS_BY_CODE)
