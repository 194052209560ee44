"""truncation: "auto" drops the oldest turns, in steps that keep the prefix of the following turns."""

import json
import re
from itertools import pairwise
from random import Random

import pytest

from orbitmesh.api.errors import ApiError
from orbitmesh.api.openai.parsing import Origin, RequestParser
from orbitmesh.model.text.vocabulary import create_prompt
from tests.support.api_requests import CHAT_PATH, TOOLS, assert_error, create_body

CONTEXT_LIMIT = 1024
MAX_TOKENS = 64


def create_message(role, label, token_count, **fields):
    return {"role": role, "content": f"#{label}#" + create_prompt(0, token_count, Random(label)), **fields}


def create_turns(turn_count, token_count=20):
    roles = ["user", "assistant"] * turn_count
    return [create_message(role, f"{role[0]}{index // 2}", token_count) for index, role in enumerate(roles)]


def create_call(label, token_count=20):
    call = {"id": label, "function": {"name": "get_weather", "arguments": "{}"}}
    result = create_message("tool", f"r{label}", token_count, tool_call_id=label)
    return [create_message("assistant", f"c{label}", 1, tool_calls=[call]), result]


def list_labels(tokenizer, token_ids):
    return re.findall(r"#(\w+)#", tokenizer.decode_tokens(token_ids))


def encode_prompt(tokenizer, messages, **fields):
    body = {"messages": messages, "max_tokens": MAX_TOKENS, "truncation": "auto"} | fields
    parser = RequestParser(tokenizer, CONTEXT_LIMIT, 32_000)
    return (
        parser.parse_completion(json.dumps(body).encode(), True, Origin("", None))
        .requests[0]
        .prompt_token_ids
    )


def test_a_growing_chat_keeps_its_system_message_and_mostly_its_prefix(tiny_model):
    tokenizer, random = tiny_model.tokenizer, Random(1)
    system, turns = create_message("system", "s", 50), create_turns(60)
    prompts = []
    for turn_count in range(20, 61):
        messages = [system, *turns[: 2 * turn_count - 1]]
        prompts.append(encode_prompt(tokenizer, messages, max_tokens=random.randint(60, 70)))
        first_turn = int(list_labels(tokenizer, prompts[-1])[1].removeprefix("u"))
        assert list(prompts[-1]) == tokenizer.encode_chat([system, *messages[1 + 2 * first_turn :]])
        assert CONTEXT_LIMIT // 3 < len(prompts[-1]) <= CONTEXT_LIMIT - 60
    miss_count = sum(later[: len(earlier)] != earlier for earlier, later in pairwise(prompts))
    assert 0 < miss_count <= 5


def test_a_chat_is_truncated_only_if_it_does_not_fit(tiny_model):
    tokenizer, messages = tiny_model.tokenizer, create_turns(10)[:-1]
    whole_prompt = tuple(tokenizer.encode_chat(messages))
    free_count = CONTEXT_LIMIT - len(whole_prompt)
    assert encode_prompt(tokenizer, messages, max_tokens=free_count) == whole_prompt
    assert len(encode_prompt(tokenizer, messages, max_tokens=free_count + 1)) < len(whole_prompt)


def test_a_request_without_max_tokens_keeps_room_for_a_reply(tiny_model):
    for turn_count in range(15, 25):
        prompt = encode_prompt(tiny_model.tokenizer, create_turns(turn_count)[:-1], max_tokens=None)
        assert len(prompt) <= CONTEXT_LIMIT * 7 // 8


def test_a_long_series_of_calls_keeps_its_question_and_its_last_calls(tiny_model):
    calls = [message for index in range(60) for message in create_call(str(index))]
    prompt = encode_prompt(tiny_model.tokenizer, [*create_turns(2)[:-1], *calls], tools=TOOLS)
    question, *labels = list_labels(tiny_model.tokenizer, prompt)
    expected_labels = [f"{kind}{index}" for index in range(60) for kind in "cr"]
    assert (question, labels[0][0], labels) == ("u1", "c", expected_labels[-len(labels) :])
    assert len(labels) > 4


@pytest.mark.parametrize("seed", range(10))
def test_no_call_is_separated_from_its_result(tiny_model, seed):
    random, messages = Random(seed), []
    for index in range(25):
        call, result = create_call(str(index), random.randint(1, 150))
        question = create_message("user", f"u{index}", random.randint(1, 30))
        system = create_message("developer", f"s{index}", 1)
        messages += random.choice(
            [[question, call, result], [call, question, result], [call, result, system]]
        )
    labels = list_labels(tiny_model.tokenizer, encode_prompt(tiny_model.tokenizer, messages, tools=TOOLS))
    calls, results, systems = ([label[1:] for label in labels if label[0] == kind] for kind in "crs")
    assert calls == results and "0" not in calls and "24" in calls
    assert len(systems) == sum(message["role"] == "developer" for message in messages)


def test_the_tokenized_text_is_linear_in_the_input(tiny_model, monkeypatch):
    tokenizer, lengths = tiny_model.tokenizer, []
    encode_text = tokenizer.encode_text
    monkeypatch.setattr(
        tokenizer, "encode_text", lambda text, *rest: lengths.append(len(text)) or encode_text(text, *rest)
    )
    messages = create_turns(500)[:-1]
    assert list_labels(tokenizer, encode_prompt(tokenizer, messages))[-1] == "u499"
    assert sum(lengths) < 1.5 * sum(len(message["content"]) for message in messages)


def test_only_the_last_turn_and_the_system_message_must_fit(tiny_model):
    long_message, short_message = create_message("user", "long", 20_000), create_message("user", "short", 5)
    prompt = encode_prompt(tiny_model.tokenizer, [long_message, *create_turns(1)[1:], short_message])
    assert list_labels(tiny_model.tokenizer, prompt) == ["short"]
    for messages in ([*create_turns(1), long_message], [long_message | {"role": "system"}, short_message]):
        with pytest.raises(ApiError) as error:
            encode_prompt(tiny_model.tokenizer, messages)
        assert error.value.code == "context_length_exceeded"


def test_all_endpoints_truncate_alike_and_only_on_request(station, client):
    messages = create_turns(30, 100)[:-1]
    fields = {"truncation": "auto", "max_tokens": 3}
    token_ids = client.post("/tokenize", json={"messages": messages} | fields).json()["tokens"]
    for path, name in [(CHAT_PATH, "messages"), ("/v1/responses", "input")]:
        client.post(path, json={name: messages} | fields).raise_for_status()
        assert list(station.get_last_request().prompt_token_ids) == token_ids
        response = client.post(path, json={name: messages, "truncation": "disabled"})
        assert_error(response, 400, "context_length_exceeded", name)
        assert_error(
            client.post(path, json={name: messages, "truncation": "a"}), 400, "invalid_value", "truncation"
        )
    response = client.post("/v1/completions", json=create_body("/v1/completions", truncation="auto"))
    assert_error(response, 400, "unsupported_value", "truncation")


def test_a_chain_of_responses_outgrows_the_limit_of_saved_input(station, strict_client):
    station.reply_text, previous_id, prompts = " yes", None, []
    for index in range(60):
        response = strict_client.responses.create(
            model="any",
            instructions="#s#",
            input=f"#u{index}#" + " international" * 320,
            previous_response_id=previous_id,
            truncation="auto",
        )
        previous_id = response.id
        prompts.append(station.get_last_request().prompt_token_ids)
        first_label, *labels = list_labels(station.tokenizer, prompts[-1])
        assert (first_label, labels) == ("s", [f"u{turn}" for turn in range(index + 1)][-len(labels) :])
    assert response.truncation == "auto"
    assert sum(later[: len(earlier)] != earlier for earlier, later in pairwise(prompts)) <= 10


@pytest.mark.parametrize(
    ("path", "name"), [(CHAT_PATH, "messages"), ("/v1/responses", "input"), ("/tokenize", "messages")]
)
def test_limit_on_messages_applies_after_the_truncation(client, path, name):
    body = {name: [{"role": role, "content": ""} for role in ["user", "assistant"] * 2000], "max_tokens": 1}
    assert client.post(path, json=body | {"truncation": "auto"}).status_code == 200
    assert_error(client.post(path, json=body), 400, "invalid_value", name)


def test_reasoning_that_the_template_omits_does_not_fill_a_saved_response(client, monkeypatch):
    monkeypatch.setattr("orbitmesh.api.limits.MAX_CHARACTERS_PER_TOKEN", 1000)
    reasoning = {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "湖" * 3000}]}
    items = [{"role": "user", "content": "a"}, reasoning, {"role": "assistant", "content": "b"}] * 30
    body = {"input": [*items, items[0]], "max_output_tokens": 1, "truncation": "auto"}
    assert client.post("/v1/responses", json=body).status_code == 200
