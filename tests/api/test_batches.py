"""A request is admitted, keyed, billed and refused as one, however many choices it has."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from orbitmesh.api import limits
from orbitmesh.api.openai.parsing import Origin, RequestParser
from orbitmesh.protocol.transactions import Transaction
from tests.station.test_usage import read_usage
from tests.support.api_requests import CHAT_PATH, assert_error, create_body
from tests.support.cluster import wait_until
from tests.support.stream_api import serve_stream_cluster

PATH = "/v1/completions"
HEADERS = {"Idempotency-Key": "key"}
NEW_MODEL = "f" * 64


@pytest.fixture
def stations(tiny_model, monkeypatch):
    monkeypatch.setattr(limits, "CHOICE_RETRY_DELAY_S", 0.02, raising=False)
    with serve_stream_cluster(tiny_model) as stations:
        yield stations


def post_completion(station, **fields):
    return station.client.post(PATH, json={"prompt": [1, 2, 3], "max_tokens": 4} | fields, headers=HEADERS)


def interrupt_batch(station, **fields):
    """Return the response of a request whose first 8 choices have started, and then lose their lanes."""
    station.prefill_s = 10**6
    with ThreadPoolExecutor() as executor:
        response = executor.submit(post_completion, station, **fields)
        wait_until(lambda: station.streams.get_status()["stream_count"] == 8)
        station.fail_generations("no_lane_available")
        return response.result()


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"n": 4}, (1, 3, 16)),
        ({"prompt": [[1, 2, 3], [4]], "n": 2}, (1, 4, 16)),
        ({"echo": True, "max_tokens": 0}, (1, 3, 0)),
    ],
)
def test_usage_equals_that_of_the_response(tiny_model, fields, expected):
    with serve_stream_cluster(tiny_model) as stations:
        usage = post_completion(stations[0], **fields).json()["usage"]
        assert post_completion(stations[1], **fields).json()["usage"] == usage
    assert (1, usage["prompt_tokens"], usage["completion_tokens"]) == expected
    assert read_usage(stations[0].cluster) == {"default": expected}


@pytest.mark.parametrize("max_running_count", [1, 2])
def test_choices_wait_for_the_capacity_that_their_request_holds(stations, max_running_count):
    stations[0].max_running_count = max_running_count
    assert [choice["text"] for choice in post_completion(stations[0], n=5).json()["choices"]] == ["The "] * 5


def test_racing_bodies_leave_the_idempotency_key_with_one(stations):
    """Random delays of admission interleave the claims of the two requests."""
    cluster = stations[0].cluster
    cluster.draw_store_behavior = lambda: (cluster.random.uniform(0, 1), 1)
    for station in stations:
        start_generation = station.start_generation

        def start_after_delay(*arguments, station=station, start_generation=start_generation):
            station.admission_delay_s = cluster.random.uniform(1, 2)
            return start_generation(*arguments)

        station.start_generation = start_after_delay

    def post_body(index):
        return post_completion(stations[index], prompt=[index], n=8, max_tokens=1).status_code

    with ThreadPoolExecutor() as executor:
        statuses = list(executor.map(post_body, (0, 1)))
    assert sorted(statuses) == [200, 422]
    assert list(map(post_body, (0, 1))) == statuses


def test_error_after_the_admission_names_the_streams(stations):
    response = interrupt_batch(stations[0], n=10)
    assert_error(response, 503, "no_lane_available")
    stream_ids = [choice["stream_id"] for choice in post_completion(stations[1], n=10).json()["choices"]]
    assert response.json()["error"]["stream_ids"] == [*stream_ids[:8], None, None]
    assert response.headers["X-Stream-Id"] == stream_ids[0]


@pytest.mark.parametrize("is_retired", [False, True])
def test_repeated_request_gives_all_choices_the_model_of_the_first(stations, is_retired):
    interrupt_batch(stations[0], n=10)
    stations[1].models = SimpleNamespace(
        choose_model=lambda _: NEW_MODEL,
        is_served=lambda model: model == NEW_MODEL or not is_retired,
        find_model_name=lambda model: "new" if model == NEW_MODEL else "old",
    )
    response = post_completion(stations[1], n=10)
    if is_retired:
        assert_error(response, 410, "model_changed")
    else:
        paths = [f"{PATH}/{choice['stream_id']}" for choice in response.json()["choices"]]
        assert [stations[1].client.get(path).json()["model"] for path in paths] == ["old"] * 10


def test_repeated_response_needs_no_previous_response(stations):
    station, body = stations[0], {"input": "Hello", "max_output_tokens": 2}
    body["previous_response_id"] = first_id = station.client.post("/v1/responses", json=body).json()["id"]
    second = station.client.post("/v1/responses", json=body, headers=HEADERS).json()
    expiry = Transaction(delete_prefixes=(f"streams/{first_id.removeprefix('resp_')}/",))
    station.loop.call_soon_threadsafe(station.cluster.store.execute, [expiry])
    assert station.client.post("/v1/responses", json=body, headers=HEADERS).json() == second
    response = station.client.post("/v1/responses", json=body | {"input": "Other"}, headers=HEADERS)
    assert_error(response, 404, "stream_not_found", "previous_response_id")


def test_order_of_a_schemas_properties_is_part_of_the_body(stations):
    def post_tools(names, order=1):
        function = {"name": "report", "parameters": {"properties": {key: {"const": 1} for key in names}}}
        body = create_body(tools=[{"type": "function", "function": function}])
        return stations[0].client.post(CHAT_PATH, json=dict(list(body.items())[::order]), headers=HEADERS)

    first = post_tools("ab").json()
    assert_error(post_tools("ba"), 422, "idempotency_conflict")
    assert post_tools("ab", order=-1).json() == first


def test_request_that_an_earlier_release_saved_repeats_with_its_streams(stations):
    saved = json.loads((Path(__file__).parents[1] / "data" / "batch-022d613.json").read_text())
    writes = {key: bytes.fromhex(value) for key, value in saved["entries"].items()}
    stations[0].loop.call_soon_threadsafe(stations[0].cluster.store.execute, [Transaction(writes=writes)])
    assert post_completion(stations[1], **saved["body"]).json()["choices"] == saved["choices"]


def test_first_choice_does_not_expire_while_the_others_run(tiny_model, monkeypatch):
    monkeypatch.setattr(limits, "CHOICE_RENEWAL_INTERVAL_S", 0.05, raising=False)
    monkeypatch.setattr(limits, "MAX_RUNNING_CHOICE_COUNT", 1)
    with serve_stream_cluster(tiny_model, retention_s=30) as (station, _):
        station.prefill_s = 20
        assert post_completion(station, n=5).json() == post_completion(station, n=5).json()


@pytest.mark.parametrize("is_first_cancelled", [False, True])
def test_only_a_repeat_that_generates_renews_the_finished_choices(stations, monkeypatch, is_first_cancelled):
    monkeypatch.setattr(limits, "CHOICE_RENEWAL_INTERVAL_S", 3600)
    station, renewed_ids = stations[0], []
    stream_ids = interrupt_batch(station, n=8).json()["error"]["stream_ids"]
    station.prefill_s = 0.1
    station.client.request(
        "DELETE" if is_first_cancelled else "GET", f"{PATH}/{stream_ids[0]}"
    ).raise_for_status()
    activity_key, execute = (
        f"streams/{stream_ids[0].removeprefix('cmpl-')}/active",
        station.cluster.store.execute,
    )

    def record_renewals(transactions):
        results = execute(transactions)
        for transaction, result in zip(transactions, results, strict=True):
            if result.succeeded and activity_key in transaction.writes:
                renewed_ids.append(stream_ids[0])
        return results

    monkeypatch.setattr(station.cluster.store, "execute", record_renewals)
    for _ in range(2):  # The second request only replays.
        post_completion(station, n=8).raise_for_status()
        assert renewed_ids == stream_ids[:1] * 8  # By the request, and by each of 7 generations.


def interrupt_second_choice(station):
    """Return the stream ids of a request whose choice 0 is complete, and whose choice 1 has no token."""
    start_generation = station.start_generation

    def delay_second_choice(*arguments):
        station.prefill_s = 10**6 if station.generations else 0.1
        return start_generation(*arguments)

    with patch.object(station, "start_generation", delay_second_choice), ThreadPoolExecutor() as executor:
        response = executor.submit(post_completion, station, n=2)
        wait_until(lambda: len(station.generations) == 2 and station.generations[0].is_stopped)
        wait_until(lambda: station.streams.get_status()["stream_count"] == 1)
        station.prefill_s = 0.1
        station.fail_generations("no_lane_available")
        return response.result().json()["error"]["stream_ids"]


def test_first_choice_is_renewed_while_a_repeat_waits_for_capacity(stations, monkeypatch):
    monkeypatch.setattr(limits, "CHOICE_RENEWAL_INTERVAL_S", 3600)
    first_id = interrupt_second_choice(stations[0])[0].removeprefix("cmpl-")
    monkeypatch.setattr(limits, "CHOICE_ADMISSION_TIMEOUT_S", 2)
    stations[1].max_running_count = 0
    with patch.object(stations[1].streams, "renew_stream") as renew_stream:
        assert_error(post_completion(stations[1], n=2), 429, "rate_limit_exceeded")
    renew_stream.assert_any_call(first_id)


def test_first_choice_is_renewed_when_another_is_resumed_by_id(stations):
    first_id, second_id = interrupt_second_choice(stations[0])
    with patch.object(stations[1].streams, "renew_stream") as renew_stream:
        stations[1].client.get(f"{PATH}/{second_id}").raise_for_status()
    renew_stream.assert_any_call(first_id.removeprefix("cmpl-"))


def test_first_choice_has_the_highest_usage_of_the_others(tiny_model):
    body = json.dumps({"prompt": [[1, 2], [1, 2, 3]], "n": 2, "max_tokens": 10}).encode()
    generation = RequestParser(tiny_model.tokenizer, 100, 32_000).parse_completion(
        body, False, Origin("", None)
    )
    assert [request.other_choices_token_count for request in generation.requests] == [3 + 3 * 10, 0, 0, 0]
