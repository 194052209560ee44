"""Each field of OpenAI's and vLLM's requests is honored, has no effect, or gets a 400 that names it."""

import httpx
import msgspec
import pytest
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_create_params

from orbitmesh.api.openai import schemas
from tests.support.api_requests import CHAT_PATH, MESSAGES, assert_error, create_body, parse_events
from tests.support.byte_fallback import get_token_ids
from tests.support.fake_station import serve_fake_station

COMPLETION_PATH = "/v1/completions"
FIELDS_WITHOUT_EFFECT = {
    "length_penalty": 2.0,
    "metadata": {"ship": "7"},
    "parallel_tool_calls": False,
    "prediction": {"type": "content", "content": "red"},
    "priority": 3,
    "prompt_cache_key": "key",
    "prompt_cache_options": {"mode": "implicit"},
    "prompt_cache_retention": "24h",
    "request_id": "request",
    "safety_identifier": "user",
    "session_id": "session",
    "spaces_between_special_tokens": False,
    "store": True,
    "truncation_side": "left",
    "user": "user",
}
UNSUPPORTED_PROMPT_FIELDS = {
    "chat_template": "red",
    "chat_template_kwargs": {"thinking": True},
    "documents": [{"title": "red", "text": "blue"}],
    "prompt_embeds": "AAAA",
    "reasoning_effort": "high",
    "truncate_prompt_tokens": 2,
}
UNSUPPORTED_GENERATION_FIELDS = {
    "kv_transfer_params": {"do_remote_decode": True},
    "logits_processors": ["module.Processor"],
    "logprob_token_ids": [5],
    "moderation": {"model": "any"},
    "repetition_detection": {"max_pattern_size": 3, "min_count": 2},
    "return_prompt_text": True,
    "structural_tag": "{}",
    "thinking_token_budget": 5,
    "verbosity": "low",
    "vllm_xargs": {"name": 1},
    "watermarking": True,
}


@pytest.fixture(scope="module")
def station(byte_fallback_model):
    with serve_fake_station(byte_fallback_model) as station:
        yield station


@pytest.fixture(scope="module")
def client(station):
    with httpx.Client(base_url=station.url, timeout=30, verify=False) as client:
        yield client


def get_prompt_ids(station, client, **fields):
    """Return the prompt's token ids, and assert that generation and /tokenize agree on them."""
    path = CHAT_PATH if "messages" in fields else COMPLETION_PATH
    client.post(path, json={"max_tokens": 1, **fields}).raise_for_status()
    token_ids = client.post("/tokenize", json=fields).json()["tokens"]
    assert token_ids == list(station.get_last_request().prompt_token_ids)
    return token_ids


def test_every_openai_field_is_classified():
    openai_fields = {
        *chat_create_params.CompletionCreateParamsBase.__annotations__,
        *completion_create_params.CompletionCreateParamsBase.__annotations__,
    }
    parsed_fields = {*schemas.ChatBody.__struct_fields__, *schemas.CompletionBody.__struct_fields__}
    assert openai_fields <= {*parsed_fields, *schemas.GENERATION_NEUTRAL_VALUES, *FIELDS_WITHOUT_EFFECT}


@pytest.mark.parametrize("path", [CHAT_PATH, COMPLETION_PATH])
def test_fields_without_effect_are_accepted(station, client, path):
    requests = []
    for fields in ({}, FIELDS_WITHOUT_EFFECT):
        client.post(path, json=create_body(path, **fields)).raise_for_status()
        requests.append(msgspec.structs.replace(station.get_last_request(), body_digest="", options=b""))
    assert requests[0] == requests[1]


@pytest.mark.parametrize(
    ("name", "value"), (UNSUPPORTED_PROMPT_FIELDS | UNSUPPORTED_GENERATION_FIELDS).items()
)
def test_unsupported_field_is_named(client, name, value):
    for path in (CHAT_PATH, COMPLETION_PATH):
        assert_error(
            client.post(path, json=create_body(path, **{name: value})), 400, "unsupported_value", name
        )
    response = client.post("/tokenize", json={"messages": MESSAGES, name: value})
    if name in UNSUPPORTED_PROMPT_FIELDS:
        assert_error(response, 400, "unsupported_value", name)
    else:
        assert response.status_code == 200


@pytest.mark.parametrize(
    "fields", [{"function_call": {"name": "get_time"}}, {"audio": {"id": "a"}}, {"refusal": "No."}]
)
def test_unsupported_message_field_is_named(client, fields):
    response = client.post(CHAT_PATH, json=create_body(messages=[{"role": "assistant", **fields}]))
    assert_error(response, 400, "invalid_value", "messages")
    assert next(iter(fields)) in response.json()["error"]["message"]


def test_add_special_tokens(station, client):
    bos, red = get_token_ids(station.checkpoint.directory, "<s> ▁red")
    assert get_prompt_ids(station, client, prompt="red") == [bos, red]
    assert get_prompt_ids(station, client, prompt="red", add_special_tokens=False) == [red]
    for content in ("red", "red</s>"):
        messages = [{"role": "user", "content": content}]
        expected = [bos, *get_prompt_ids(station, client, messages=messages)]
        assert get_prompt_ids(station, client, messages=messages, add_special_tokens=True) == expected


@pytest.mark.parametrize(
    ("fields", "expected_suffix"),
    [
        ({}, "</s><|turn|>assistant"),
        ({"add_generation_prompt": False}, "</s>"),
        ({"continue_final_message": True}, ""),
        ({"continue_final_message": True, "add_generation_prompt": False}, ""),
    ],
)
def test_template_options_and_message_fields_reach_the_template(station, client, fields, expected_suffix):
    messages = [{"role": "tool", "name": "clock", "content": "red"}, {"role": "assistant", "content": "blue"}]
    text = "<s><|turn|>tool clock\nred</s><|turn|>assistant\nblue" + expected_suffix
    expected = get_prompt_ids(station, client, prompt=text, add_special_tokens=False)
    assert get_prompt_ids(station, client, messages=messages, **fields) == expected


def test_contradictory_fields_are_refused(client):
    body = create_body(continue_final_message=True, add_generation_prompt=True)
    assert_error(client.post(CHAT_PATH, json=body), 400, "invalid_value", "continue_final_message")
    body = {"prompt": "red", "messages": MESSAGES}
    assert_error(client.post("/tokenize", json=body), 400, "invalid_value", "prompt")


@pytest.mark.parametrize("text", ["<s>", "<\U000f0000s>"])
def test_more_control_tokens_than_the_context_holds_are_refused(client, text):
    response = client.post("/tokenize", json={"messages": [{"role": "user", "content": text * 4097}]})
    assert_error(response, 400, "context_length_exceeded", "messages")


def test_tokenize_and_detokenize_options(client):
    result = client.post("/tokenize", json={"prompt": "red", "return_token_strs": True}).json()
    assert result["token_strs"] == ["<s>", "▁red"]
    for fields, expected_text in [({}, "<s> red"), ({"skip_special_tokens": True}, "red")]:
        response = client.post("/detokenize", json={"tokens": result["tokens"], **fields})
        assert response.json() == {"prompt": expected_text}


def test_continuous_usage_is_on_every_chunk(client):
    body = create_body(stream=True, stream_options={"include_usage": True, "continuous_usage_stats": True})
    *chunks, _ = parse_events(client.post(CHAT_PATH, json=body).text)
    assert [chunk["usage"]["completion_tokens"] for chunk in chunks] == [1, 2, 3, 3]


def test_cache_salt_separates_the_prefix_cache_and_is_not_saved(station, client):
    cache_scopes = []
    for cache_salt in (None, "first", "second", "first"):
        client.post(CHAT_PATH, json=create_body(cache_salt=cache_salt)).raise_for_status()
        cache_scopes.append(station.get_last_request().cache_scope)
    assert len(set(cache_scopes)) == 3 and "first" not in cache_scopes[1]
    assert_error(client.post(CHAT_PATH, json=create_body(cache_salt=7)), 400, "invalid_value", "cache_salt")


def test_nested_null_counts_as_absent(station, client):
    call = {"function": {"name": "get_weather", "arguments": "{}"}}
    prompts = []
    for nulls in ({}, {"id": None, "type": None}):
        messages = [*MESSAGES, {"role": "assistant", "tool_calls": [call | nulls]}]
        client.post(CHAT_PATH, json=create_body(messages=messages)).raise_for_status()
        body = {"input": [MESSAGES[0] | nulls], "max_output_tokens": 1}
        client.post("/v1/responses", json=body).raise_for_status()
        prompts.append([stream.request.prompt_token_ids for stream in station.saved_streams.values()][-2:])
    assert prompts[0] == prompts[1]


def test_choice_count_with_too_many_digits_to_print_is_refused(client):
    body = {"prompt": ["a", "b"], "n": 10**4300 - 1}
    assert_error(client.post(COMPLETION_PATH, json=body), 400, "invalid_value", "n")


@pytest.mark.parametrize("fields", [{}, {"logprobs": 1}])
def test_result_without_streaming_is_whole_whatever_starting_after(client, fields):
    completion = client.post(COMPLETION_PATH, json=create_body(COMPLETION_PATH, **fields)).json()
    assert client.get(f"{COMPLETION_PATH}/{completion['id']}?starting_after=1").json() == completion


def test_echo_without_a_reply_takes_a_prompt_of_the_whole_context(client):
    context_limit = client.get("/v1/models").json()["data"][0]["max_model_len"]
    body = {"prompt": [5] * context_limit, "echo": True, "max_tokens": 0}
    assert client.post(COMPLETION_PATH, json=body).json()["usage"]["total_tokens"] == context_limit
    body["prompt"].append(5)
    assert_error(client.post(COMPLETION_PATH, json=body), 400, "context_length_exceeded", "prompt")
