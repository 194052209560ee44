"""A reply's reasoning is returned apart from its answer, and is accepted back."""

import json

import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from orbitmesh.api.openai.reasoning_parser import ReasoningParser
from orbitmesh.cli.commands.reference import RequestLine
from orbitmesh.model.grammar.grammar import GrammarError, GrammarMatcher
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
from tests.support.fake_station import serve_fake_station
from tests.support.reasoning_models import load_reasoning_model

RESPONSES_PATH = "/v1/responses"
CALL = CALL_FORMATS["hermes"].render_calls(CALLS[:1])
REASONING = f"red < é\n\nor {CALL}?"
BLOCK = f"<think>\n{REASONING}\n</think>\n\n"
BODY = create_body(max_tokens=500)
SCHEMA = WEATHER_FUNCTION["parameters"]
JSON_FORMAT = {"type": "json_schema", "json_schema": {"schema": SCHEMA}}


@pytest.fixture(scope="module", params=["spelled", "special"])
def model(request, tiny_model_directory, tmp_path_factory):
    special_tokens = ["<think>", "</think>"] if request.param == "special" else []
    directory = tmp_path_factory.mktemp("reasoning")
    return load_reasoning_model(tiny_model_directory, directory, additional_special_tokens=special_tokens)


@pytest.fixture
def station(model):
    with serve_fake_station(model) as station:
        station.reply_text = BLOCK + "blue"
        yield station


def parse_reply(pieces, block):
    parser = ReasoningParser(block)
    answer = "".join(parser.add_token(piece, False) for piece in pieces) + parser.flush("")
    return parser.take_reasoning(), answer


@pytest.mark.parametrize(
    ("block", "text", "expected"),
    [
        ("optional", " \n<think>\na\n\nb\n</think>\n\n c\n", ("a\n\nb", " c\n")),
        ("optional", "<think></think>a</think><think>", ("", "a</think><think>")),
        ("optional", "<think>a</thi", ("a</thi", "")),
        ("optional", "\n<thin", ("", "\n<thin")),
        ("optional", "\na<think>b</think>", ("", "\na<think>b</think>")),
        ("open", "a<</think>b", ("a<", "b")),
        ("none", "<think>a</think>", ("", "<think>a</think>")),
    ],
)
def test_only_a_leading_block_is_reasoning(block, text, expected):
    assert parse_reply(text, block) == expected


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    strategies.lists(strategies.sampled_from(["<think>", "</think>", "</", "think>", "<", "\n", " ", "a"]))
)
def test_the_split_does_not_depend_on_the_tokens(pieces):
    text = "".join(pieces)
    for block in ("optional", "open"):
        assert parse_reply(pieces, block) == parse_reply([text], block) == parse_reply(text, block)


@pytest.mark.parametrize(("fields", "answer"), [({}, "blue"), ({"tools": TOOLS}, CALL)])
def test_chat_has_the_same_reasoning_streamed_and_whole(station, strict_client, fields, answer):
    station.reply_text = BLOCK + answer
    tools = [{"type": "function", "function": WEATHER_FUNCTION | {"strict": True}}] if fields else []
    with strict_client.chat.completions.stream(
        **BODY, tools=tools, stream_options={"include_usage": True}
    ) as stream:
        streamed = stream.get_final_completion()
    block_length = len(station.tokenizer.encode_text(BLOCK.rstrip(), False))
    for completion in (streamed, strict_client.chat.completions.retrieve(streamed.id)):
        message = completion.choices[0].message
        assert (message.reasoning_content, message.content or "") == (REASONING, "" if fields else answer)
        assert len(message.tool_calls or ()) == len(tools)
        assert completion.usage.completion_tokens_details.reasoning_tokens == block_length
    strict_client.chat.completions.create(**BODY | {"messages": [*MESSAGES, message, *MESSAGES]})
    assert f"<think>{REASONING}</think>" in decode_prompt(station)


def decode_prompt(station):
    return station.tokenizer.decode_tokens(station.get_last_request().prompt_token_ids)


@pytest.mark.parametrize(
    ("path", "body", "parse"),
    [(CHAT_PATH, BODY, parse_events), (RESPONSES_PATH, {"input": "a"}, parse_typed_events)],
)
def test_a_resume_from_every_event_gives_the_same_events(station, client, path, body, parse):
    station.reply_text = "<think>\na\n</think>\n\nb"
    response = client.post(path, json=body | {"stream": True})
    events, url = (
        parse(response.text),
        f"{path}/{response.headers['x-stream-id']}?stream=true&starting_after=",
    )
    for position in range(-1, len(events) - 2):
        assert parse(client.get(f"{url}{position}").text) == events[position + 1 :]


def test_a_response_has_a_reasoning_item_that_the_next_one_accepts(station, strict_client):
    with strict_client.responses.stream(model="any", input=MESSAGES) as stream:
        deltas = [event.delta for event in stream if event.type == "response.reasoning_text.delta"]
        streamed = stream.get_final_response()
    for response in (streamed, strict_client.responses.retrieve(streamed.id)):
        reasoning, message = response.output
        assert (reasoning.content[0].text, "".join(deltas), response.output_text) == (
            REASONING,
            REASONING,
            "blue",
        )
        assert (reasoning.status, message.status) == ("completed", "completed")
        assert 0 < response.usage.output_tokens_details.reasoning_tokens < response.usage.output_tokens
    turn = {"role": "assistant", "content": "blue", "reasoning_content": REASONING}
    strict_client.chat.completions.create(**BODY | {"messages": [*MESSAGES, turn, *MESSAGES]})
    expected_prompt = decode_prompt(station)
    summary = {"type": "reasoning", "id": "rs_1", "summary": [{"type": "summary_text", "text": REASONING}]}
    encrypted = {"type": "reasoning", "id": "rs_1", "summary": [], "encrypted_content": "a"}
    references = [{"type": "item_reference", "id": item.id} for item in response.output]
    for fields in [
        {"input": MESSAGES, "previous_response_id": response.id},
        {"input": [*MESSAGES, *response.output, *MESSAGES]},
        {"input": [*MESSAGES, *references, *MESSAGES]},
        {"input": [*MESSAGES, summary, message, encrypted, *MESSAGES]},
    ]:
        strict_client.responses.create(model="any", **fields)
        assert decode_prompt(station) == expected_prompt


def test_a_reply_that_ends_inside_its_reasoning_has_no_answer(station, client):
    station.reply_text = "<think>red\n</thi" + "n" * 20
    max_tokens = len(station.tokenizer.encode_text("<think>red\n</thi", False))
    (choice,) = client.post(CHAT_PATH, json=create_body(max_tokens=max_tokens)).json()["choices"]
    expected_message = {"role": "assistant", "content": "", "reasoning_content": "red\n</thi"}
    assert (choice["message"], choice["finish_reason"]) == (expected_message, "length")
    (item,) = client.post(RESPONSES_PATH, json={"input": "a", "max_tokens": max_tokens}).json()["output"]
    assert (item["content"][0]["text"], item["status"]) == ("red\n</thi", "incomplete")


def test_a_cancellation_releases_the_held_reasoning(station, strict_client):
    station.reply_text = "<think>red\n</thinner"
    station.token_limit = len(station.tokenizer.encode_text("<think>red\n</thi", False))
    stream = strict_client.chat.completions.create(**BODY, stream=True)
    chunks = [next(stream) for _ in range(station.token_limit)]
    strict_client.chat.completions.delete(chunks[0].id)
    texts = [getattr(chunk.choices[0].delta, "reasoning_content", "") for chunk in [*chunks, *stream]]
    replayed = strict_client.chat.completions.retrieve(chunks[0].id).choices[0].message
    assert "".join(texts) == replayed.reasoning_content == "red\n</thi"


def test_a_prompt_can_open_the_reasoning(station, client):
    station.reply_text = "\nred</think>blue"
    messages = [*MESSAGES, {"role": "assistant", "content": "<think>green"}]
    body = BODY | {"messages": messages, "continue_final_message": True}
    message = client.post(CHAT_PATH, json=body).json()["choices"][0]["message"]
    assert (message["reasoning_content"], message["content"]) == (" \nred", "blue")


def test_reasoning_can_be_omitted_or_left_in_the_content(station, client):
    for fields, expected_content in [
        ({"include_reasoning": False}, "blue"),
        ({"reasoning": {"exclude": True}}, "blue"),
        ({"separate_reasoning": False, "skip_special_tokens": False}, BLOCK + "blue"),
    ]:
        message = client.post(CHAT_PATH, json=BODY | fields).json()["choices"][0]["message"]
        assert message == {"role": "assistant", "content": expected_content}
        (item,) = client.post(RESPONSES_PATH, json={"input": "a"} | fields).json()["output"]
        assert item["content"][0]["text"] == expected_content


def test_the_usage_of_several_choices_sums_their_reasoning(client):
    usages = [client.post(CHAT_PATH, json=BODY | {"n": count}).json()["usage"] for count in (1, 2)]
    single, double = (usage["completion_tokens_details"]["reasoning_tokens"] for usage in usages)
    assert double == 2 * single > 0


def test_a_stream_that_6d5362c_saved_keeps_its_reasoning_in_the_content(station, client):
    body = BODY | {"skip_special_tokens": False}
    completion_id = client.post(CHAT_PATH, json=body).json()["id"]
    options = (
        b'{"version":3,"is_chat":true,"created":1,"include_usage":false,"include_continuous_usage":false,'
        b'"return_token_ids":false,"call_format":"hermes","echo_text":null,"omits_reply":false,'
        b'"response_fields":null,"conversation":[],"is_background":false,"reasoning":"optional"}'
    )
    station.saved_streams["s0"].request = replace(station.get_last_request(), options=options)
    completion = client.get(f"{CHAT_PATH}/{completion_id}").json()
    assert completion["choices"][0]["message"] == {"role": "assistant", "content": BLOCK + "blue"}
    assert "completion_tokens_details" not in completion["usage"]


def join_logprob_tokens(choices):
    return "".join(entry["token"] for choice in choices for entry in choice["logprobs"]["content"])


@pytest.mark.parametrize("fields", [{"include_reasoning": False}, {"reasoning": {"exclude": True}}])
@pytest.mark.parametrize(("reasoning", "answer"), [("\n<think>red</think>", "blue"), ("", "\n<thin blue")])
def test_omitted_reasoning_has_no_logprobs(station, client, fields, reasoning, answer):
    station.reply_text = reasoning + answer
    completion = client.post(CHAT_PATH, json=BODY | fields | {"logprobs": True}).json()
    url = f"{CHAT_PATH}/{completion['id']}"
    chunks = parse_events(client.get(url + "?stream=true").text)[:-1]
    for choices in (completion["choices"], [chunk["choices"][0] for chunk in chunks]):
        assert join_logprob_tokens(choices).strip() == answer.strip() + "</s>"
    assert parse_events(client.get(url + "?stream=true&starting_after=1").text)[:-1] == chunks[2:]
    request = station.get_last_request()
    options = request.options.replace(b'"version":6', b'"version":5')
    station.saved_streams["s0"].request = replace(request, options=options)
    assert station.reply_text in join_logprob_tokens(client.get(url).json()["choices"])


def is_allowed(station, text):
    config = station.checkpoint.config
    matcher = GrammarMatcher(
        station.tokenizer, config.shape.vocabulary_size, station.get_last_request().sampling.grammar
    )
    # The tokenizer would add a space to the start of a text.
    token_ids = station.tokenizer.encode_text("</s>" + text, False)[1:]
    try:
        return bool(matcher.compute_mask(token_ids)[min(config.eos_token_ids)])
    except GrammarError:
        return False


@pytest.mark.parametrize(
    ("fields", "answer"),
    [
        ({"response_format": JSON_FORMAT}, '{"city": "Oslo"}'),
        ({"tools": TOOLS, "tool_choice": "required"}, CALL),
    ],
)
def test_a_grammar_constrains_only_the_answer(station, client, fields, answer):
    station.reply_text = BLOCK + answer
    message = client.post(CHAT_PATH, json=BODY | fields).json()["choices"][0]["message"]
    assert (message["reasoning_content"], message["content"]) == (
        REASONING,
        None if "tools" in fields else answer,
    )
    assert is_allowed(station, answer) and is_allowed(station, BLOCK + answer)
    for text in (BLOCK, BLOCK + "blue", "<think>" + answer, BLOCK + answer.replace("Oslo", "Rome")):
        assert not is_allowed(station, text)
    assert_error(client.post(CHAT_PATH, json=BODY | fields | {"stop": "red"}), 400, "grammar_failed", "stop")
    client.post(CHAT_PATH, json=BODY | fields | {"reasoning_effort": "none"})
    assert is_allowed(station, answer) and not is_allowed(station, BLOCK + answer)
    messages = [*MESSAGES, {"role": "assistant", "content": "<think>"}]
    client.post(CHAT_PATH, json=BODY | fields | {"messages": messages, "continue_final_message": True})
    assert is_allowed(station, "red</think>" + answer) and not is_allowed(station, answer)


def test_the_reference_has_the_grammar_of_a_reply_with_reasoning(station, client):
    client.post(CHAT_PATH, json=BODY | {"response_format": JSON_FORMAT})
    line = {"prompt_token_ids": [1], "max_tokens": 1, "json_schema": SCHEMA, "reasoning": "optional"}
    options = RequestLine.model_validate_json(json.dumps(line)).create_options(station.tokenizer)
    assert options == station.get_last_request().sampling
