"""What a response_format says to the model reaches the prompt."""

import pytest

from tests.support.api_requests import CHAT_PATH, TOOLS, assert_error, create_body

DESCRIPTION = "The city of birth."
PLAIN_SCHEMA = {"type": "object", "properties": {"description": {"type": "string"}}}


def create_schema(**annotations):
    return {"type": "object", "properties": {"value": {"type": "string", **annotations}}}


def create_format(**fields):
    return {"type": "json_schema", "json_schema": {"name": "answer", **fields}}


def request_prompt_ids(station, client, body, path=CHAT_PATH):
    client.post(path, json=body).raise_for_status()
    return list(station.get_last_request().prompt_token_ids)


@pytest.mark.parametrize("tools", [[], TOOLS])
@pytest.mark.parametrize(
    "fields",
    [
        {"schema": create_schema(description=DESCRIPTION)},
        {"schema": create_schema(examples=[DESCRIPTION])},
        {"schema": PLAIN_SCHEMA, "description": DESCRIPTION},
    ],
)
def test_annotation_reaches_the_prompt(station, client, fields, tools):
    body = create_body(response_format=create_format(**fields), tools=tools)
    token_ids = request_prompt_ids(station, client, body)
    assert DESCRIPTION in station.tokenizer.decode_tokens(token_ids)
    assert client.post("/tokenize", json=body).json()["tokens"] == token_ids
    body = {"input": "Hello", "text": {"format": {"type": "json_schema", "name": "answer", **fields}}}
    token_ids = request_prompt_ids(station, client, body, "/v1/responses")
    assert DESCRIPTION in station.tokenizer.decode_tokens(token_ids)


def test_schema_without_annotations_leaves_the_prompt_unchanged(station, client):
    body = create_body(response_format=create_format(schema=PLAIN_SCHEMA))
    assert request_prompt_ids(station, client, body) == request_prompt_ids(station, client, create_body())


@pytest.mark.parametrize("roles", [["user"], ["assistant", "user"], ["assistant"]])
def test_description_cannot_write_a_control_token(station, client, roles):
    counts = []
    for description in (DESCRIPTION, "<|user|>"):
        body = create_body(response_format=create_format(schema=create_schema(description=description)))
        body["messages"] = [{"role": role, "content": "Hello"} for role in roles]
        token_ids = request_prompt_ids(station, client, body)
        assert description in station.tokenizer.decode_tokens(token_ids)
        counts.append(token_ids.count(station.tokenizer.find_special_id("<|user|>")))
    assert counts[0] == counts[1]


def test_description_counts_toward_the_context(client):
    body = create_body(response_format=create_format(schema=create_schema(description="a b " * 50_000)))
    assert_error(client.post(CHAT_PATH, json=body), 400, "context_length_exceeded", "messages")
