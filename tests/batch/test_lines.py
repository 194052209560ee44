"""Each line of an input file gets one result."""

import codecs
import json

import openai
import pytest

from orbitmesh.api.batch.lines import InputParser
from orbitmesh.api.limits import MAX_BODY_BYTES
from tests.batch.test_runs import count_saved_tokens
from tests.support.api_requests import MESSAGES
from tests.support.batches import COMPLETIONS_URL, encode_line, read_results, submit_batch, wait_for_end
from tests.support.cluster import wait_until

BODY_BY_URL = {
    "/v1/chat/completions": {"messages": MESSAGES, "max_tokens": 5, "n": 2},
    "/v1/completions": {"prompt": "Hello", "max_tokens": 5},
    "/v1/responses": {"input": "Hello", "max_output_tokens": 5},
}


def get_texts(body):
    if "output" in body:
        return [body["output"][0]["content"][0]["text"]]
    return [choice.get("text") or choice["message"]["content"] for choice in body["choices"]]


@pytest.mark.parametrize("url", BODY_BY_URL)
def test_results_equal_the_replies_over_http(stations, clients, url):
    body = BODY_BY_URL[url]
    bodies = [body, body | {"stream": True}, body | {"background": True}]
    content = b"\n".join(encode_line(str(index), each, url) for index, each in enumerate(bodies))
    batch = wait_for_end(clients[1], submit_batch(clients[0], content, url, metadata={"a": "b"}).id)
    assert (batch.status, batch.error_file_id, batch.metadata) == ("completed", None, {"a": "b"})
    assert batch.request_counts.to_dict() == {"total": 3, "completed": 3, "failed": 0}
    assert {each._request.service_tier for station in stations for each in station.generations} == {"flex"}
    reply = stations[0].client.post(url, json=body).json()
    results = read_results(clients[1], batch.output_file_id)
    assert sorted(result["custom_id"] for result in results) == ["0", "1", "2"]
    for result in results:
        assert (result["response"]["status_code"], result["error"]) == (200, None)
        assert get_texts(result["response"]["body"]) == get_texts(reply)
        assert result["response"]["body"].keys() == reply.keys()
    assert batch.usage.total_tokens == 3 * reply["usage"]["total_tokens"]


def test_bad_lines_get_their_own_errors(client):
    lines = [
        (encode_line("good"), None),
        (b"", None),
        (b'{"custom_id": "cut", "bo', ("cut", "invalid_json", None)),
        (b'{"body": {"temperature": NaN}, "custom_id": "nan"}', ("nan", "invalid_json", None)),
        (encode_line("surrogate", {"prompt": "\ud83d"}), ("surrogate", "invalid_json", None)),
        (encode_line("\ud83d"), (None, "invalid_json", None)),
        (b"[1]", (None, "invalid_json", None)),
        (b'{"custom_id": "caf\xe9"}', (None, "invalid_json", None)),
        (b'{"body": ' + b"[" * 100_000, (None, "invalid_json", None)),
        (encode_line(7), (None, "invalid_value", "custom_id")),
        (encode_line("good"), ("good", "invalid_value", "custom_id")),
        (encode_line("url", url="/v1/responses"), ("url", "invalid_value", "url")),
        (b'{"custom_id": "method", "method": "GET"}', ("method", "invalid_value", "method")),
        (b'{"custom_id": "body"}', ("body", "invalid_value", "body")),
        (
            encode_line("long", {"prompt": "a", "max_tokens": 10**6}),
            ("long", "context_length_exceeded", "prompt"),
        ),
        (encode_line("large", {"prompt": "a" * 2 * MAX_BODY_BYTES}), ("large", "body_too_large", None)),
        (b'{"custom_id": "short", "body": {"prompt": "a"}}', None),
    ]
    batch = wait_for_end(client, submit_batch(client, b"\r\n".join(text for text, _ in lines)).id)
    assert (batch.status, batch.request_counts.total) == ("completed", len(lines) - 1)
    assert {result["custom_id"] for result in read_results(client, batch.output_file_id)} == {"good", "short"}
    errors = {}
    for result in read_results(client, batch.error_file_id):
        error = result["error"]
        assert error["message"].startswith(f"Line {error['line']}: ")
        errors[error["line"]] = result["custom_id"], error["code"], error["param"]
    assert errors == {number: expected for number, (_, expected) in enumerate(lines, 1) if expected}


def test_line_gets_no_other_model_than_the_listed_one_that_it_names(stations, client):
    name = client.models.list().data[0].id
    content = b"\n".join(encode_line(each, {"model": each, "prompt": "a"}) for each in (name, "gpt-4o"))
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    batch = submit_batch(client, content)
    for station in stations:
        station.models.list_names, station.unavailable_reason = lambda: ["next"], None
    batch = wait_for_end(client, batch.id)
    assert [result["custom_id"] for result in read_results(client, batch.output_file_id)] == ["gpt-4o"]
    (result,) = read_results(client, batch.error_file_id)
    assert (result["custom_id"], result["error"]["code"]) == (name, "model_changed")


@pytest.mark.parametrize("is_named", [False, True])
def test_suspended_line_starts_again_unless_it_names_the_retired_model(stations, client, is_named):
    for station in stations:
        station.token_time_s = 10**6
    body = {
        "model": client.models.list().data[0].id if is_named else "gpt-4o",
        "prompt": "a",
        "max_tokens": 3,
    }
    batch = submit_batch(client, encode_line("0", body))
    wait_until(lambda: count_saved_tokens(stations) == 1)
    for station in stations:
        station.token_time_s, models = 0.2, station.models
        models.find_model_name, models.list_names = lambda _: "next", lambda: ["next"]
        models.choose_model, models.is_served = lambda _: "next", "next".__eq__
        station.fail_generations("overloaded")
    batch = wait_for_end(client, batch.id)
    if is_named:
        assert read_results(client, batch.error_file_id)[0]["error"]["code"] == "model_changed"
    else:
        assert read_results(client, batch.output_file_id)[0]["response"]["body"]["model"] == "next"
    assert count_saved_tokens(stations) == 1 + batch.usage.output_tokens == (1 if is_named else 4)


def test_station_that_has_not_read_its_models_creates_no_batch(stations, client):
    """The batch would record the name of the first model, although a rollout may have replaced it."""
    for station in stations:
        station.models.is_loaded = False
    with pytest.raises(openai.APIStatusError) as error:
        submit_batch(client.with_options(max_retries=0), encode_line("a", {"prompt": "a"}))
    assert error.value.code == "not_ready"


def test_result_is_one_line_for_splitlines(client):
    text = "a\x85b\u2028c\u2029d"
    content = encode_line(text, {"prompt": text, "echo": True, "max_tokens": 1})
    batch = wait_for_end(client, submit_batch(client, content).id)
    (result,) = map(json.loads, client.files.content(batch.output_file_id).iter_lines())
    assert result["custom_id"] == text and get_texts(result["response"]["body"])[0].startswith(text)


def test_exhausted_quota_is_the_error_of_a_line(stations, client):
    for station in stations:
        station.refusal = "insufficient_quota"
    batch = wait_for_end(client, submit_batch(client, encode_line("a")).id)
    (result,) = read_results(client, batch.error_file_id)
    assert (result["response"]["status_code"], result["error"]["code"]) == (402, "insufficient_quota")


@pytest.mark.parametrize("newline", [b"\n", b"\r\n", b"\r"])
@pytest.mark.parametrize("piece_bytes", [1, 1000])
def test_line_endings_boms_and_blank_lines_change_no_request(newline, piece_bytes):
    body = '{"prompt":"é\u2028\x85"}'.encode()
    first, second = (b'%b{"custom_id":"%d","body":%b}' % (codecs.BOM_UTF8, index, body) for index in (1, 2))
    content = newline.join([first, b"", b" \t", second, b"", b""])
    parser, lines = InputParser(COMPLETIONS_URL), []
    for start in range(0, len(content), piece_bytes):
        lines += parser.parse_lines(content[start : start + piece_bytes], start + piece_bytes >= len(content))
    assert lines == [(1, "1", body), (4, "2", body)]
