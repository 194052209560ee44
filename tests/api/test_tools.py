"""Function calls and structured output in chat completions."""

import httpx
import pytest
from msgspec.structs import replace

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.grammar.grammar import GrammarMatcher
from orbitmesh.model.text.call_formats import CALL_FORMATS
from tests.support.api_requests import (
    CALLS,
    CHAT_PATH,
    MESSAGES,
    TOOLS,
    WEATHER_FUNCTION,
    assert_error,
    create_body,
    parse_events,
    parse_typed_events,
)
from tests.support.byte_fallback import create_byte_fallback_model
from tests.support.fake_station import serve_fake_station

render_calls = CALL_FORMATS["hermes"].render_calls
BODY = create_body(tools=TOOLS, max_tokens=300)
EXPECTED_CALLS = [("get_weather", '{"city": "Oslo"}'), ("get_weather", '{"city": "Tromsø"}')]
JSON_FORMAT = {"type": "json_schema", "json_schema": {"name": "a", "schema": WEATHER_FUNCTION["parameters"]}}
REPLIES = {"text": "Hello", "json": '{"city": "Oslo"}', "object": '{"a": 1}'}
REPLIES |= {"one": render_calls(CALLS[:1]), "two": render_calls(CALLS)}
VERSION_2_OPTIONS = (
    b'{"version":2,"is_chat":true,"created":1799502776,"include_usage":false,"include_continuous_usag'
    b'e":false,"return_token_ids":false,"call_format":"hermes","echo_text":null,"omits_reply":false,"'
    b'response_fields":null,"conversation":[],"is_background":false}'
)


def test_calls_are_equal_with_and_without_streaming(station, strict_client):
    station.reply_text = "One moment. " + render_calls(CALLS)
    with strict_client.chat.completions.stream(**BODY | {"tools": [create_tool(strict=True)]}) as stream:
        streamed = stream.get_final_completion()
    call_ids = []
    for (choice,) in (streamed.choices, strict_client.chat.completions.retrieve(streamed.id).choices):
        calls = choice.message.tool_calls
        assert (choice.message.content, choice.finish_reason) == ("One moment. ", "tool_calls")
        assert [(call.function.name, call.function.arguments) for call in calls] == EXPECTED_CALLS
        call_ids += [call.id for call in calls]
    assert call_ids[:2] == call_ids[2:] and len(set(call_ids)) == 2


def test_resume_from_every_token_gives_the_same_chunks(station, client):
    station.reply_text = "One moment. " + render_calls(CALLS)
    chunks = parse_events(client.post(CHAT_PATH, json=BODY | {"stream": True}).text)
    url = f"{CHAT_PATH}/{chunks[0]['id']}?stream=true&starting_after="
    assert [chunk["sequence_number"] for chunk in chunks[:-1]] == list(range(len(chunks) - 1))
    for position in range(-1, len(chunks) - 1):
        assert parse_events(client.get(f"{url}{position}").text) == chunks[position + 1 :]


def test_a_truncated_call_finishes_with_length_and_can_be_sent_back(station, strict_client):
    station.reply_text = render_calls(CALLS)
    token_count = len(station.tokenizer.encode_text(station.reply_text.partition("Oslo")[0], False))
    (choice,) = strict_client.chat.completions.create(**BODY | {"max_tokens": token_count}).choices
    assert (choice.finish_reason, choice.message.tool_calls[0].function.arguments) == ("length", '{"city": "')
    strict_client.chat.completions.create(**BODY | {"messages": [*MESSAGES, choice.message]})


def test_a_cancelled_stream_passes_strict_validation(station, strict_client):
    station.reply_text, station.token_limit = "Hello <tool", 3
    stream = strict_client.chat.completions.create(**BODY, stream=True)
    chunks = [next(stream) for _ in range(3)]
    strict_client.chat.completions.delete(chunks[0].id)
    choices = [chunk.choices[0] for chunk in [*chunks, *stream]]
    (replayed,) = strict_client.chat.completions.retrieve(chunks[0].id).choices
    expected_text = "".join(text for _, text, _ in station.saved_streams["s0"].reply[:3])
    assert "".join(choice.delta.content for choice in choices) == replayed.message.content == expected_text
    assert {(choice.finish_reason, choice.stop_reason) for choice in (choices[-1], replayed)} == {
        ("length", "cancelled")
    }


def create_tool(**fields):
    return {"type": "function", "function": WEATHER_FUNCTION | fields}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, None),
        ({"tool_choice": "none"}, None),
        ({"tool_choice": "required"}, "one two"),
        ({"tool_choice": "required", "parallel_tool_calls": False}, "one"),
        ({"tool_choice": {"type": "function", "function": {"name": "get_weather"}}}, "one"),
        ({"parallel_tool_calls": False}, "text json object one"),
        ({"tools": [create_tool(strict=True)]}, "text json object one two"),
        ({"response_format": JSON_FORMAT}, "json one two"),
        ({"response_format": JSON_FORMAT, "tool_choice": "none"}, "json"),
        ({"response_format": {"type": "json_object"}, "tools": []}, "json object"),
    ],
)
def test_the_grammar_follows_the_request(station, client, fields, expected):
    client.post(CHAT_PATH, json=BODY | fields).raise_for_status()
    grammar, config = station.get_last_request().sampling.grammar, station.checkpoint.config
    assert bool(grammar) == (expected is not None)

    def is_accepted(text):
        matcher = GrammarMatcher(station.tokenizer, config.shape.vocabulary_size, grammar)
        token_ids = [*station.tokenizer.encode_text(text, False), *config.eos_token_ids]
        return all(matcher.compute_mask(token_ids[:i])[token_id] for i, token_id in enumerate(token_ids))

    if grammar:
        assert [name for name, text in REPLIES.items() if is_accepted(text)] == expected.split()


def test_tools_reach_the_prompt_unless_none_may_be_called(station, client):
    station.reply_text = REPLIES["one"]
    for tool_choice, has_tools in [("auto", True), ("none", False)]:
        body = BODY | {"tool_choice": tool_choice}
        message = client.post(CHAT_PATH, json=body).json()["choices"][0]["message"]
        token_ids = list(station.get_last_request().prompt_token_ids)
        assert token_ids == client.post("/tokenize", json=body).json()["tokens"]
        assert ("get_weather" in station.tokenizer.decode_tokens(token_ids)) == has_tools
        assert ("tool_calls" in message) == has_tools


def test_a_marker_that_is_a_special_token_is_parsed(tiny_model_directory, tmp_path):
    template = "{{ tools | tojson }}<|tool_call|>{% for m in messages %}{{ m.content }}{% endfor %}"
    settings = {"chat_template": template, "additional_special_tokens": ["<|tool_call|>"]}
    directory = create_byte_fallback_model(tiny_model_directory, tmp_path / "model", **settings)
    with serve_fake_station(load_checkpoint(directory)) as station:
        station.reply_text = CALL_FORMATS["granite"].render_calls(CALLS[:1])
        (choice,) = httpx.post(station.url + CHAT_PATH, json=BODY).json()["choices"]
        assert station.saved_streams["s0"].reply[0][0] == station.tokenizer.find_special_id("<|tool_call|>")
    assert choice["message"]["tool_calls"][0]["function"]["name"] == "get_weather"


@pytest.mark.parametrize(
    ("skips_tokens", "expected_content"), [(True, "red blue"), (False, "red<s><|tool_call|> blue")]
)
def test_skip_special_tokens_applies_with_tools(
    tiny_model_directory, tmp_path, skips_tokens, expected_content
):
    template = "{{ tools | tojson }}<|tool_call|>{% for m in messages %}{{ m.content }}{% endfor %}"
    settings = {"chat_template": template, "additional_special_tokens": ["<|tool_call|>"]}
    directory = create_byte_fallback_model(tiny_model_directory, tmp_path / "model", **settings)
    with serve_fake_station(load_checkpoint(directory)) as station:
        station.reply_text = "red<s><|tool_call|> blue" + CALL_FORMATS["granite"].render_calls(CALLS[:1])
        body = BODY | {"skip_special_tokens": skips_tokens}
        message = httpx.post(station.url + CHAT_PATH, json=body).json()["choices"][0]["message"]
    assert (message["content"], len(message["tool_calls"])) == (expected_content, 1)


def list_calls(choice):
    return [tuple(call["function"].values()) for call in choice["message"].get("tool_calls", [])]


@pytest.mark.parametrize("opener", ["reply", "template", "message"])
def test_a_call_inside_reasoning_is_content(station, client, monkeypatch, opener):
    body, reasoning = BODY, f"Maybe {render_calls(CALLS[:1])}? No.</think>"
    if opener == "reply":
        reasoning = "<think>" + reasoning
    elif opener == "template":
        backend = station.tokenizer._tokenizer
        monkeypatch.setattr(backend, "chat_template", backend.chat_template + "<think>\n")
    else:
        messages = [*MESSAGES, {"role": "assistant", "content": "<think>Well."}]
        body = BODY | {"messages": messages, "continue_final_message": True}
    station.reply_text = reasoning + render_calls(CALLS[1:])
    (choice,) = client.post(CHAT_PATH, json=body).json()["choices"]
    assert (choice["message"]["content"], list_calls(choice)) == (reasoning, EXPECTED_CALLS[1:])


def test_a_stream_with_options_of_version_2_keeps_its_calls(station, client):
    station.reply_text = f"<think>{render_calls(CALLS)}</think>"
    completion_id = client.post(CHAT_PATH, json=BODY).json()["id"]
    stream = station.saved_streams["s0"]
    stream.request = replace(stream.request, options=VERSION_2_OPTIONS)
    assert list_calls(client.get(f"{CHAT_PATH}/{completion_id}").json()["choices"][0]) == EXPECTED_CALLS


def test_only_a_stream_with_options_of_version_3_omits_the_call_after_an_unclosed_one(station, client):
    station.reply_text = render_calls([CALLS[0][:-1], CALLS[1]])
    result = client.post(CHAT_PATH, json=BODY).json()
    assert list_calls(result["choices"][0]) == EXPECTED_CALLS
    stream = station.saved_streams["s0"]
    options = VERSION_2_OPTIONS.replace(b'"version":2', b'"version":3,"reasoning":"optional"')
    stream.request = replace(stream.request, options=options)
    assert list_calls(client.get(f"{CHAT_PATH}/{result['id']}").json()["choices"][0]) == EXPECTED_CALLS[:1]


STRICT_FIELDS = {"tools": [create_tool(strict=True)]}
TWO_TOOL_FIELDS = {"tools": [create_tool(), create_tool(name="get_time")], "tool_choice": "required"}
JSON_FIELDS = {"response_format": JSON_FORMAT, "tools": []}


@pytest.mark.parametrize(
    ("fields", "reply", "stop", "expected_content", "call_count"),
    [
        (JSON_FIELDS, REPLIES["json"], "}}", REPLIES["json"], 0),
        ({"tool_choice": "required"}, REPLIES["two"], "</tool_call>", None, 1),
        (STRICT_FIELDS, "See. " + REPLIES["two"], "</tool_call>", "See. ", 1),
        (STRICT_FIELDS, "A city. " + REPLIES["two"], "city", "A ", 0),
    ],
)
def test_a_stop_string_outside_enforced_json_ends_the_reply(
    station, client, fields, reply, stop, expected_content, call_count
):
    station.reply_text = reply
    (choice,) = client.post(CHAT_PATH, json=BODY | fields | {"stop": stop}).json()["choices"]
    assert (choice["message"]["content"], list_calls(choice), choice["finish_reason"]) == (
        expected_content,
        EXPECTED_CALLS[:call_count],
        "tool_calls" if call_count else "stop",
    )


@pytest.mark.parametrize(
    ("fields", "reply", "stop"),
    [
        (JSON_FIELDS, REPLIES["json"], "Oslo"),
        ({"response_format": JSON_FORMAT}, REPLIES["json"], "Oslo"),
        ({"tool_choice": "required"}, REPLIES["two"], "name"),
        ({"tool_choice": "required"}, REPLIES["two"], "Troms"),
        (STRICT_FIELDS, "<think></think>See. " + REPLIES["two"], "Oslo"),
        (STRICT_FIELDS, "See. " + REPLIES["two"], "weather"),
        (TWO_TOOL_FIELDS, render_calls([CALLS[0], CALLS[1].replace("get_weather", "get_time")]), "time"),
    ],
)
def test_a_stop_string_inside_enforced_json_is_an_error(station, client, fields, reply, stop):
    station.reply_text, body = reply, BODY | fields | {"stop": stop}
    response = client.post(CHAT_PATH, json=body)
    assert_error(response, 400, "grammar_failed", "stop")
    assert_error(client.post(CHAT_PATH, json=body | {"n": 2}), 400, "grammar_failed", "stop")
    assert "".join(text for _, text, _ in station.saved_streams["s0"].reply) == reply.partition(stop)[0]
    url = f"{CHAT_PATH}/{response.headers['X-Stream-Id']}?stream=true&starting_after="
    *chunks, error = parse_events(client.get(f"{url}-1").text)
    assert (error, {chunk["choices"][0]["finish_reason"] for chunk in chunks}) == (response.json(), {None})
    assert parse_events(client.get(f"{url}{len(chunks) - 1}").text) == [error]


def test_a_stop_string_inside_enforced_json_fails_a_response_and_a_completion(station, client):
    station.reply_text = REPLIES["json"]
    body = {"input": "Hello", "stop": "Oslo", "text": {"format": {"type": "json_object"}}}
    assert_error(client.post("/v1/responses", json=body), 400, "grammar_failed", "stop")
    *_, delta, error = parse_typed_events(client.post("/v1/responses", json=body | {"stream": True}).text)
    assert (delta["type"], error["code"]) == ("response.output_text.delta", "grammar_failed")
    body = {"prompt": "Hello", "stop": "Oslo", "response_format": JSON_FORMAT}
    assert_error(client.post("/v1/completions", json=body), 400, "grammar_failed", "stop")


def test_a_stream_with_options_of_version_2_keeps_its_cut_json(station, client):
    station.reply_text = REPLIES["json"]
    completion_id = client.post(CHAT_PATH, json=BODY | JSON_FIELDS | {"stop": "Oslo"}).headers["X-Stream-Id"]
    stream = station.saved_streams["s0"]
    stream.request = replace(stream.request, options=VERSION_2_OPTIONS.replace(b"hermes", b""))
    (choice,) = client.get(f"{CHAT_PATH}/{completion_id}").json()["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == ('{"city": "', "stop")


@pytest.mark.parametrize(
    ("fields", "expected_suffix"), [({}, ""), ({"skip_special_tokens": False}, "</s></s>")]
)
def test_ignore_eos_adds_no_text_to_enforced_json(station, client, fields, expected_suffix):
    station.reply_text = REPLIES["json"] + "</s></s>"
    body = BODY | JSON_FIELDS | fields | {"ignore_eos": True}
    body["max_tokens"] = len(station.tokenizer.encode_text(station.reply_text, False)) + 1
    (choice,) = client.post(CHAT_PATH, json=body).json()["choices"]
    assert choice["message"]["content"] == REPLIES["json"] + expected_suffix


@pytest.mark.parametrize("draft", ["no call", render_calls(CALLS[:1])], ids=["text", "call"])
def test_a_stop_string_applies_to_free_text_after_reasoning(station, client, draft):
    expected_content = f"<think>Maybe {draft}? No.</think>One "
    station.reply_text = expected_content + "END two"
    body = BODY | {"tools": [create_tool(strict=True)], "stop": "END"}
    (choice,) = client.post(CHAT_PATH, json=body).json()["choices"]
    assert choice["message"]["content"] == expected_content


UNENFORCEABLE = {"type": "object", "properties": {"a": {"type": "array", "uniqueItems": True}}}


@pytest.mark.parametrize(
    ("fields", "parameter"),
    [
        ({"tools": TOOLS * 2}, "tools"),
        ({"tools": [{"type": "web_search"}]}, "tools"),
        ({"tools": [create_tool(name='a"b')]}, "tools"),
        ({"tools": [create_tool(name=f"f{index}") for index in range(129)]}, "tools"),
        ({"tools": [create_tool(parameters={"type": "string"})]}, "tools"),
        ({"tools": [create_tool(parameters=UNENFORCEABLE, strict=True)]}, "tools"),
        ({"tools": [], "tool_choice": "required"}, "tool_choice"),
        ({"tool_choice": {"type": "function", "function": {"name": "other"}}}, "tool_choice"),
        ({"response_format": JSON_FORMAT | {"json_schema": {"schema": UNENFORCEABLE}}}, "response_format"),
    ],
)
def test_bad_tools_are_named(client, fields, parameter):
    assert_error(client.post(CHAT_PATH, json=BODY | fields), 400, "invalid_value", parameter)


def test_a_function_that_is_not_strict_may_have_unenforceable_keywords(client):
    body = BODY | {"tools": [create_tool(parameters=UNENFORCEABLE)], "tool_choice": "required"}
    assert client.post(CHAT_PATH, json=body).status_code == 200
