"""Background responses, and results that are sent as events."""

import httpx
import pytest

from orbitmesh.api import limits
from orbitmesh.api.background_positions import SLOT_BYTES, SLOT_COUNT, Position, PositionTable
from orbitmesh.api.http import server
from orbitmesh.protocol import http_codes
from orbitmesh.protocol.streams import StreamError
from orbitmesh.runtime.host.shared_memory import SharedSlots
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, parse_events
from tests.support.cluster import wait_until
from tests.support.fake_station import serve_fake_station
from tests.support.stream_api import serve_stream_cluster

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


def test_polls_restart_a_background_response_that_no_station_generates(station, strict_client, tiny_model):
    with serve_fake_station(tiny_model) as lost_station:
        lost_station.saved_streams = station.saved_streams
        station.token_limit = lost_station.token_limit = 2
        response_id = httpx.post(lost_station.url + "/v1/responses", json=BODY).json()["id"]
        wait_until(lambda: station.saved_streams["s0"].saved_count == 2)
    poll_count = 0

    def has_restarted():
        nonlocal poll_count
        poll_count += 1
        earlier_tasks = set(station.tasks)
        assert strict_client.responses.retrieve(response_id).status == "in_progress"
        return earlier_tasks & station.tasks

    wait_until(has_restarted)
    assert poll_count > 2
    station.token_limit = None
    wait_until(lambda: station.saved_streams["s0"].saved_count == 5)


@pytest.mark.parametrize(
    ("code", "retry_timeout_s"),
    [
        ("grammar_failed", 600),
        ("internal_error", 600),
        ("no_lane_available", 600),
        ("generation_stalled", 0.2),
    ],
)
def test_poll_reports_why_a_background_response_has_stopped(tiny_model, monkeypatch, code, retry_timeout_s):
    monkeypatch.setattr(limits, "BACKGROUND_RETRY_TIMEOUT_S", retry_timeout_s)
    with serve_stream_cluster(tiny_model) as (station, _):
        response = station.client.post("/v1/responses", json=BODY | {"max_output_tokens": 60})
        path = f"/v1/responses/{response.headers['X-Stream-Id']}"
        station.refusal = code
        station.fail_generations(code)
        wait_until(lambda: station.client.get(path).is_error, 10)
        assert_error(station.client.get(path), http_codes.STATUS_BY_CODE[code], code)
        station.refusal, station.token_time_s = None, 0.01
        wait_until(lambda: station.client.get(path).json().get("status") == "incomplete", 10)


def test_poll_reports_the_error_of_another_process(tiny_model, monkeypatch):
    """The two servers share their slots as a station's processes do, and no poll starts a takeover."""
    slots = SharedSlots(SLOT_COUNT, Position, SLOT_BYTES)
    monkeypatch.setattr(server, "PrivateSlots", lambda: slots)
    monkeypatch.setattr(limits, "BACKGROUND_TAKEOVER_S", 600)
    with serve_stream_cluster(tiny_model) as (process, other_process):
        process.prefill_s = 10**6
        path = f"/v1/responses/{process.client.post('/v1/responses', json=BODY).json()['id']}"
        process.fail_generations("grammar_failed")
        wait_until(lambda: process.client.get(path).is_error, 10)
        assert_error(other_process.client.get(path), 400, "grammar_failed")


def test_position_table_keeps_the_latest_position_of_the_latest_streams():
    table, message = PositionTable(SharedSlots(SLOT_COUNT, Position, SLOT_BYTES)), "\U0001f6f0" * 1000
    stream_ids = [f"{index:032x}" for index in range(2 * SLOT_COUNT)]
    for stream_id in stream_ids:
        table.update_position(Position(stream_id, 2), error_code="grammar_failed", error_message=message)
        table.update_position(Position(stream_id, 1), first_poll_time=1.0)
    assert all(table.get_position(stream_id, 2).error_code for stream_id in stream_ids[-256:])
    assert not any(table.get_position(stream_id, 2).error_code for stream_id in stream_ids[:256])
    assert table.get_position(stream_ids[-1], 3) == Position(stream_ids[-1], 3)


def test_background_response_without_a_slot_leaves_its_idempotency_key_free(tiny_model):
    with serve_stream_cluster(tiny_model) as (station, _):
        station.token_time_s = 5

        def post_response(key, **fields):
            return station.client.post("/v1/responses", json=BODY | fields, headers={"Idempotency-Key": key})

        first = post_response("first", max_output_tokens=400)
        assert_error(post_response("second"), 429, "too_many_connections")
        assert post_response("first", max_output_tokens=400).json() == first.json()
        assert post_response("second", background=False, max_output_tokens=1).status_code == 200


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


def test_poll_and_previous_response_id_start_no_generation(tiny_model):
    with serve_stream_cluster(tiny_model) as (station, other_station):
        station.prefill_s, other_station.refusal = 10**6, "insufficient_quota"
        response_id = station.client.post("/v1/responses", json=BODY).json()["id"]
        station.is_running, claim_end_time = False, station.cluster.now + 10
        wait_until(lambda: station.cluster.now > claim_end_time)
        assert other_station.client.get(f"/v1/responses/{response_id}").json()["status"] == "in_progress"
        response = other_station.client.post(
            "/v1/responses", json=BODY | {"previous_response_id": response_id}
        )
        assert_error(response, 400, "invalid_value", "previous_response_id")
        assert other_station.generations == []
