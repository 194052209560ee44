import json

import httpx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbitmesh.api import endpoints, limits
from orbitmesh.api.http.bodies import measure_containers
from tests.support.api_requests import CHAT_PATH, MESSAGES, assert_error, create_body
from tests.support.fake_station import serve_fake_station


def test_nulls_neutral_values_and_unknown_fields_are_accepted(station, client):
    neutral = {
        "temperature": 0.0,
        "top_p": 0.9,
        "n": 1,
        "logprobs": False,
        "tools": [],
        "seed": 5,
        "other": {},
    }
    nulls = dict.fromkeys(
        ["stream", "stream_options", "stop", "ignore_eos", "logit_bias", "max_completion_tokens"]
    )
    assert client.post(CHAT_PATH, json=create_body(**neutral, **nulls)).status_code == 200
    assert station.get_last_request().stop == ()


def test_options_reach_the_station(station, client):
    parts = [{"type": "text", "text": "Hello"}, {"type": "text", "text": "there"}]
    body = create_body(
        messages=[{"role": "user", "content": parts}], max_completion_tokens=2, ignore_eos=True
    )
    client.post(CHAT_PATH, json=body | {"stop": "end"}, headers={"Idempotency-Key": "first"})
    request = station.get_last_request()
    expected = station.tokenizer.encode_chat([{"role": "user", "content": "Hello\nthere"}])
    assert list(request.prompt_token_ids) == expected
    assert (request.max_tokens, request.ignore_eos, request.stop) == (2, True, ("end",))
    assert request.idempotency_key == "first"


def test_body_digest_ignores_key_order_but_not_values(station, client):
    for body in (create_body(), dict(reversed(create_body().items())), create_body(seed=1)):
        client.post(CHAT_PATH, json=body)
    first, reordered, changed = (stream.request.body_digest for stream in station.saved_streams.values())
    assert first == reordered != changed


def test_default_max_tokens_follows_openai(station, client):
    assert client.post(CHAT_PATH, json={"messages": MESSAGES}).json()["usage"]["total_tokens"] == 4096
    assert client.post("/v1/completions", json={"prompt": [[5]]}).json()["usage"]["completion_tokens"] == 16


def test_bad_fields_are_named(station, client):
    image = [{"role": "user", "content": [{"type": "image_url", "image_url": {}}]}]
    for name, value, code in [
        ("temperature", 2.5, "invalid_value"),
        ("presence_penalty", -3, "invalid_value"),
        ("repetition_penalty", 0, "invalid_value"),
        ("logit_bias", {"32000": 1}, "invalid_value"),
        ("logit_bias", {"red": 1}, "invalid_value"),
        ("logit_bias", {"5": 101}, "invalid_value"),
        ("n", 65, "invalid_value"),
        ("echo", True, "unsupported_value"),
        ("top_logprobs", 2, "invalid_value"),
        ("response_format", {"type": "json_schema"}, "invalid_value"),
        ("max_tokens", 0, "invalid_value"),
        ("max_tokens", "3", "invalid_value"),
        ("stop", ["x"] * 17, "invalid_value"),
        ("messages", [], "invalid_value"),
        ("messages", None, "invalid_value"),
        ("messages", image, "invalid_value"),
    ]:
        response = client.post(CHAT_PATH, json=create_body(**{name: value}))
        assert_error(response, 400, code, name)
        assert name in response.json()["error"]["message"]
    for prompt, code in [
        ([], "invalid_value"),
        ([-1], "invalid_value"),
        ([station.checkpoint.config.shape.vocabulary_size], "invalid_value"),
        (["a", 5], "invalid_value"),
        ([5, "a"], "invalid_value"),
    ]:
        assert_error(client.post("/v1/completions", json={"prompt": prompt}), 400, code, "prompt")
    assert not station.saved_streams


def test_context_limit_is_exact(client):
    assert client.post("/v1/completions", json={"prompt": [5] * 4095, "max_tokens": 1}).status_code == 200
    for body in (
        {"prompt": [5] * 4095, "max_tokens": 2},
        {"prompt": [5] * 4096},
        {"prompt": "word " * 100_000},
    ):
        assert_error(client.post("/v1/completions", json=body), 400, "context_length_exceeded", "prompt")


def test_malformed_and_oversized_bodies_are_refused(client):
    deep = b'{"x":' + b"[" * limits.MAX_NESTING_DEPTH + b"]" * limits.MAX_NESTING_DEPTH + b"}"
    wide = json.dumps({"x": [[]] * limits.MAX_CONTAINER_COUNT})
    for content in (b"", b"{", b"[]", b'{"prompt":"\xff"}', b'{"prompt":"\\ud800"}', deep, wide):
        assert_error(client.post("/v1/completions", content=content), 400, "invalid_json")
    oversized = b" " * (limits.MAX_BODY_BYTES + 1)
    assert_error(client.post(CHAT_PATH, content=oversized), 413, "body_too_large")
    assert_error(client.post(CHAT_PATH, content=iter([oversized])), 413, "body_too_large")


def get_depth(value):
    children = list(value.values()) if isinstance(value, dict) else value
    return 1 + max(map(get_depth, children), default=0) if isinstance(children, list) else 0


TEXT = st.text('[]{}"\\é')


@settings(derandomize=True)
@given(st.recursive(TEXT, lambda inner: st.lists(inner) | st.dictionaries(TEXT, inner)))
def test_nesting_depth_ignores_brackets_in_strings(value):
    assert measure_containers(json.dumps(value).encode())[0] == get_depth(value)


def test_bad_urls_get_openai_errors(client):
    assert_error(client.get("/v1/other"), 404, "unknown_url")
    assert_error(client.get(CHAT_PATH), 405, "method_not_allowed")
    assert_error(
        client.get(CHAT_PATH + "/chatcmpl-a?starting_after=x"), 400, "invalid_value", "starting_after"
    )
    assert_error(
        client.get(CHAT_PATH + "/chatcmpl-a?starting_after=-2"), 400, "invalid_position", "starting_after"
    )


def test_tokenize_and_detokenize_round_trip(station, client):
    tokens = client.post("/tokenize", json={"prompt": "héllo 世界"}).json()["tokens"]
    assert tokens == station.tokenizer.encode_text("héllo 世界")
    assert client.post("/detokenize", json={"tokens": tokens}).json()["prompt"] == "héllo 世界"
    assert_error(client.post("/detokenize", json={"tokens": [2**40]}), 400, "invalid_value", "tokens")


@pytest.mark.parametrize("method", ["GET", "DELETE"])
def test_stream_belongs_to_the_key_that_created_it(tiny_model, method):
    first, second, wrong = ({"Authorization": f"Bearer {key}"} for key in ("first", "second", "wrong"))
    with (
        serve_fake_station(tiny_model, ["first", "second"]) as station,
        httpx.Client(base_url=station.url) as client,
    ):
        url = f"{CHAT_PATH}/{client.post(CHAT_PATH, json=create_body(), headers=first).json()['id']}"
        assert "first" not in station.get_last_request().scope
        assert_error(client.request(method, url, headers=wrong), 401, "invalid_api_key")
        assert_error(client.request(method, url, headers=second), 404, "stream_not_found")
        assert client.request(method, url, headers=first).status_code == 200
        for path in (CHAT_PATH, "/v1/completions", "/tokenize", "/detokenize"):
            assert_error(client.post(path, json=create_body()), 401, "invalid_api_key")
        assert [client.get(path).status_code for path in ("/v1/models", "/health", "/metrics")] == [
            401,
            200,
            200,
        ]


def test_key_that_is_removed_while_the_body_arrives_is_refused(tiny_model, monkeypatch):
    read_body = endpoints.read_body

    async def remove_keys(request):
        station.accounts.accounts = {}
        return await read_body(request)

    monkeypatch.setattr(endpoints, "read_body", remove_keys)
    with serve_fake_station(tiny_model, ["first"]) as station:
        response = httpx.post(
            station.url + CHAT_PATH, json=create_body(), headers={"Authorization": "Bearer first"}
        )
    assert_error(response, 401, "invalid_api_key")
    assert not station.saved_streams
