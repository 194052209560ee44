"""The openai package through `orbitmesh gateway` and an unreliable last hop.

ORBITMESH_OUTAGE_S=180 runs the outages at their full length.
"""

import math
import os
from contextlib import ExitStack

import httpx
import openai
import pytest

from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.protocol.streams import StreamError
from tests.support.api_requests import CHAT_PATH, MESSAGES, assert_error, create_body, parse_events
from tests.support.cluster import start_cluster, wait_until
from tests.support.fake_station import serve_fake_station
from tests.support.last_hop import LastHop, start_gateway

OUTAGE_S = float(os.environ.get("ORBITMESH_OUTAGE_S", 0))
TOKEN_COUNT = 150
ORIGIN = "https://app.example"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tiny_model_directory):
    with start_cluster(tmp_path_factory.mktemp("gateway"), tiny_model_directory) as cluster:
        yield cluster


def count_saved_tokens(cluster):
    lines = [line for url in cluster.station_urls for line in httpx.get(url + "/metrics").text.splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith("vllm:generation_tokens_total"))


@pytest.mark.parametrize("is_streaming", [True, False])
def test_reply_equals_the_reference_and_is_generated_once(cluster, tiny_model, is_streaming):
    step_bytes = 1500 if is_streaming else 100
    faults = [("drop", 1), ("drop", 3 * step_bytes), ("stall", step_bytes), ("drop", 4 * step_bytes)]
    hop = LastHop(faults + [("outage", 3 * step_bytes)] * bool(OUTAGE_S), OUTAGE_S)
    saved_count = count_saved_tokens(cluster)
    with ExitStack() as stack:
        urls = [stack.enter_context(hop.serve_link(url)) for url in cluster.station_urls]
        url = stack.enter_context(start_gateway(urls))
        result = openai.OpenAI(base_url=url + "/v1", api_key="unused").chat.completions.create(
            model="any",
            messages=MESSAGES,
            max_tokens=TOKEN_COUNT,
            temperature=0.7,
            seed=1,
            stream=is_streaming,
            extra_body={"return_token_ids": True, "ignore_eos": True},
        )
        chunks = list(result) if is_streaming else [result]
    options = SamplingOptions(temperature=0.7, seed=1)
    expected = ReferenceDecoder(tiny_model).decode(chunks[0].prompt_token_ids, TOKEN_COUNT, True, options)
    assert [token_id for chunk in chunks for token_id in chunk.choices[0].token_ids] == expected.token_ids
    assert not hop.faults
    assert count_saved_tokens(cluster) - saved_count == TOKEN_COUNT


@pytest.fixture
def site(tiny_model):
    hop, headers = LastHop(), {"Authorization": "Bearer key", "Origin": ORIGIN}
    with (
        serve_fake_station(tiny_model, ["key"], [ORIGIN]) as station,
        hop.serve_link(station.url) as link_url,
        start_gateway([link_url], "--retry-timeout=1") as url,
        httpx.Client(base_url=url, headers=headers, timeout=30) as client,
    ):
        yield station, hop, client


@pytest.mark.parametrize("path", [CHAT_PATH, "/v1/completions", "/v1/responses"])
def test_drop_at_any_byte_changes_no_event(site, path):
    station, hop, client = site
    body = {"input": "Hello", "max_output_tokens": 3} if path == "/v1/responses" else create_body(path)
    body |= {"stream": True, "stream_options": {"include_usage": True}}
    byte_count = len(client.post(path, json=body).content) + 400
    for offset in range(1, byte_count, byte_count // 40):
        hop.faults = [("drop", offset)]
        response = client.post(path, json=body)
        expected = client.get(f"{station.url}{path}/{response.headers['X-Stream-Id']}?stream=true")
        assert response.text == expected.text
        assert response.headers["Access-Control-Allow-Origin"] == ORIGIN


def test_permanent_errors_are_not_retried(site):
    station, hop, client = site
    assert_error(client.get("/v1/models", headers={"Authorization": "Bearer x"}), 401, "invalid_api_key")
    assert_error(client.post(CHAT_PATH, json=create_body(top_p=2)), 400, "invalid_value", "top_p")
    assert_error(client.post(CHAT_PATH, content=bytes(2**20 + 1)), 413, "body_too_large")
    station.token_limit, station.failure = 1, StreamError("numeric_overflow", "Overflow.")
    _, error = parse_events(client.post(CHAT_PATH, json=create_body(stream=True)).text)
    assert (error["error"]["code"], hop.connection_count) == ("numeric_overflow", 3)


def test_retry_timeout_ends_in_an_error(site):
    _, hop, client = site
    hop.faults = [("drop", 1000)] + [("drop", 1)] * 100
    *chunks, error = parse_events(client.post(CHAT_PATH, json=create_body(stream=True, max_tokens=9)).text)
    assert chunks and error["error"]["code"] == "stations_unreachable"
    assert_error(client.get("/health"), 503, "stations_unreachable")


def test_disconnect_suspends_the_stream(site):
    station, _, client = site
    station.token_limit = 1
    with client.stream("POST", CHAT_PATH, json=create_body(stream=True)):
        assert station.tasks
    wait_until(lambda: not station.tasks)


def test_encoded_key_cannot_name_the_choice_of_another_request(site):
    station, _, client = site
    headers = {"Idempotency-Key": "s0%0A1", "X-Idempotency-Key-Encoding": "percent"}
    for url in (CHAT_PATH, station.url + CHAT_PATH):
        response = client.post(url, json=create_body(), headers=headers)
        assert_error(response, 400, "invalid_value", "Idempotency-Key")


def test_deletion_of_a_file_succeeds_if_its_first_response_is_lost(cluster):
    hop, files = LastHop(), {"file": ("input.jsonl", b"{}\n")}
    with hop.serve_link(cluster.station_urls[0]) as link_url, start_gateway([link_url]) as url:
        upload = httpx.post(url + "/v1/files", data={"purpose": "batch"}, files=files, timeout=60).json()
        for expected_status in (200, 404):
            hop.faults = [("drop", 1), ("drop", math.inf), ("drop", 1)]
            response = httpx.delete(f"{url}/v1/files/{upload['id']}", timeout=60)
            assert response.status_code == expected_status
            assert response.json().get("deleted", False) == (expected_status == 200)
