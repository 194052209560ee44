"""Background responses, and results that are sent as events."""

import pytest

from orbitmesh.api import limits
from orbitmesh.protocol import http_codes
from orbitmesh.protocol.streams import StreamError
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, parse_events
from tests.support.cluster import wait_until

BODY = {"input": "Hello", "max_output_tokens": 5, "background": True}
STALL = StreamError("generation_stalled", "No token.")


@pytest.fixture(autouse=True)
def shorten_limits(monkeypatch):
    monkeypatch.setattr(limits, "KEEP_ALIVE_INTERVAL_S", 0.05)
    monkeypatch.setattr(limits, "MAX_BACKGROUND_COUNT", 2)
    monkeypatch.setattr(limits, "BACKGROUND_TAKEOVER_S", 0.2)
    monkeypatch.setattr(http_codes, "RETRY_AFTER_S", 0)


@pytest.mark.parametrize("is_streaming", [False, True])
def test_background_response_continues_without_a_connection(station, client, strict_client, is_streaming):
    station.token_limit = 2
    response = strict_client.responses.create(**BODY, stream=is_streaming)
    if is_streaming:
        with response as events:
            response = next(events).response
    assert (response.status, response.background) == ("in_progress", True)
    assert strict_client.responses.retrieve(response.id) == response
    wait_until(lambda: len(station.tasks) == 1)
    (task,) = station.tasks
    station.failure = STALL
    wait_until(task.done)
    station.token_limit = None
    wait_until(lambda: station.saved_streams["s0"].saved_count == 5)
    assert strict_client.responses.retrieve(response.id).usage.output_tokens == 5


def test_cancel_frees_the_slot_of_a_background_response(station, client, strict_client):
    station.token_limit = 2
    response = strict_client.responses.create(**BODY)
    assert_error(client.post("/v1/responses", json=BODY), 429, "too_many_connections")
    assert strict_client.responses.cancel(response.id).status == "cancelled"
    wait_until(lambda: client.post("/v1/responses", json=BODY).is_success)


def test_polls_restart_a_background_response_that_no_station_generates(station, strict_client):
    station.token_limit = 2
    response = strict_client.responses.create(**BODY)
    station.failure = StreamError("internal_error", "Failed.")
    wait_until(lambda: not station.tasks)
    station.failure = None
    poll_count = 0

    def has_restarted():
        nonlocal poll_count
        poll_count += 1
        earlier_tasks = set(station.tasks)
        assert strict_client.responses.retrieve(response.id).status == "in_progress"
        return earlier_tasks & station.tasks

    wait_until(has_restarted)
    assert poll_count > 2
    station.token_limit = None
    wait_until(lambda: station.saved_streams["s0"].saved_count == 5)


@pytest.mark.parametrize("choice_count", [1, 2])
@pytest.mark.parametrize("failure", [None, STALL])
def test_result_or_error_follows_progress_events(station, client, choice_count, failure):
    station.token_limit, text = 2, ""
    body, headers = create_body(n=choice_count), {"X-Result-Events": "true"}
    with client.stream("POST", CHAT_PATH, json=body, headers=headers) as response:
        for piece in response.iter_text():
            text += piece
            if f'"token_count":{2 * choice_count}' in text:
                station.failure, station.token_limit = failure, 2 if failure else None
    events = parse_events(text)
    if failure:
        assert events[-1]["error"]["code"] == failure.code
    else:
        assert events[-1] == "[DONE]"
        assert events[-2]["result"]["usage"]["completion_tokens"] == 3 * choice_count
