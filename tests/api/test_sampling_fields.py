"""Sampling options, log probabilities, echo and several choices, in the shapes that clients send."""

from types import SimpleNamespace

import msgspec
import pytest

from orbitmesh.api.openai.logprobs import CompletionLogprobs
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.streams import StreamError, StreamRequest
from tests.support.api_requests import CHAT_PATH, assert_error, create_body, open_socket, parse_events
from tests.support.cluster import wait_until

PATH = "/v1/completions"
OPTIONS = {"temperature": 0.7, "top_p": 0.9, "top_k": 40, "min_p": 0.1, "seed": -5, "presence_penalty": 1.0}
OPTIONS |= {"frequency_penalty": -1.0, "repetition_penalty": 1.2}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        (
            OPTIONS | {"logit_bias": {"9": 2, "7": -100}},
            SamplingOptions(**OPTIONS, logit_bias=((7, -100), (9, 2))),
        ),
        ({"top_p": 0.5, "top_k": 3, "seed": 4, "logit_bias": {}, "logprobs": False}, GREEDY),
        ({"temperature": 1, "top_k": -1, "seed": 2**64 - 1}, SamplingOptions(temperature=1, seed=-1)),
        ({"temperature": 1, "seed": -1}, SamplingOptions(temperature=1, seed=None)),
    ],
)
@pytest.mark.parametrize("path", [CHAT_PATH, PATH])
def test_options_reach_the_station(station, client, path, fields, expected):
    client.post(path, json=create_body(path, **fields)).raise_for_status()
    assert station.get_last_request().sampling == expected


def test_chat_logprobs_name_each_token(station, strict_client):
    station.reply_text = "The 🛰"
    body = create_body(max_tokens=20, logprobs=True, top_logprobs=2)
    entries = strict_client.chat.completions.create(**body).choices[0].logprobs.content
    chunks = list(strict_client.chat.completions.create(**body, stream=True))
    assert [chunk.choices[0].logprobs.content for chunk in chunks] == [[entry] for entry in entries]
    assert b"".join(bytes(entry.bytes) for entry in entries).decode() == "The 🛰</s>"
    assert (entries[0].token, entries[-2].token) == ("The", "bytes:\\xb0")
    assert [entry.logprob for entry in entries] == [-id / 8 for id, _, _ in station.saved_streams["s0"].reply]
    assert [alternative.logprob for alternative in entries[0].top_logprobs] == [-100 / 8, -101 / 8]


@pytest.mark.parametrize(("echo", "max_tokens"), [(False, 2), (True, 2), (True, 0)])
def test_completion_logprobs_cover_the_text(station, client, echo, max_tokens):
    station.reply_text = " and more words"
    body = {"prompt": "The there", "echo": echo, "max_tokens": max_tokens, "logprobs": 1}
    completion = client.post(PATH, json=body).json()
    (choice,) = completion["choices"]
    logprobs, expected_tokens = (
        choice["logprobs"],
        ["The", " there"] * echo + [" and", " more"][:max_tokens],
    )
    assert (choice["text"], choice["finish_reason"]) == ("".join(expected_tokens), "length")
    assert (logprobs["tokens"], completion["usage"]["completion_tokens"]) == (expected_tokens, max_tokens)
    assert logprobs["text_offset"] == [choice["text"].index(token) for token in expected_tokens]
    assert (logprobs["token_logprobs"][0] is None) == (logprobs["top_logprobs"][0] is None) == echo
    last_id = station.tokenizer.encode_text(expected_tokens[-1])[0]
    assert logprobs["token_logprobs"][-1] == logprobs["top_logprobs"][-1][expected_tokens[-1]] == -last_id / 8

    url = f"{PATH}/{completion['id']}?stream=true"
    *chunks, done = parse_events(client.get(url).text)
    for name, column in logprobs.items():
        assert [value for chunk in chunks for value in chunk["choices"][0]["logprobs"][name]] == column
    assert parse_events(client.get(url + "&starting_after=0").text) == [*chunks[1:], done]


def test_too_many_prompt_logprobs_are_refused(client):
    body = {"prompt": [5] * 2000, "echo": True, "logprobs": 20}
    assert_error(client.post(PATH, json=body), 400, "invalid_value", "logprobs")


def test_a_batch_has_one_stream_per_choice(station, client):
    body = {"prompt": [[5], [6, 7], "The"] * 4, "n": 2, "max_tokens": 2, "temperature": 1, "seed": 8}
    completion = client.post(PATH, json=body, headers={"Idempotency-Key": "key"}).json()
    assert [choice["index"] for choice in completion["choices"]] == list(range(24))
    stream_ids = [choice["stream_id"].removeprefix("cmpl-") for choice in completion["choices"]]
    requests = [station.saved_streams[stream_id].request for stream_id in stream_ids]
    assert [(request.prompt_token_ids, request.sampling.seed) for request in requests[:4]] == [
        *(((5,), 8), ((5,), 9), ((6, 7), 8), ((6, 7), 9))
    ]
    assert len({request.idempotency_key for request in requests}) == 24
    assert (completion["usage"]["prompt_tokens"], completion["usage"]["completion_tokens"]) == (16, 48)
    assert_error(client.post(PATH, json=body | {"stream": True}), 400, "unsupported_value", "n")


def test_a_batch_ends_with_its_first_error_or_its_client(station, client):
    station.token_limit, body = 1, create_body(n=20)
    with open_socket(station) as client_socket:
        data = msgspec.json.encode(body)
        head = f"POST {CHAT_PATH} HTTP/1.1\r\nHost: station\r\nContent-Length: {len(data)}\r\n\r\n"
        client_socket.sendall(head.encode() + data)
        wait_until(lambda: len(station.tasks) == 8)
    wait_until(lambda: not station.tasks)
    assert len(station.saved_streams) == 8
    station.failure = StreamError("generation_stalled", "Stalled.")
    assert_error(client.post(CHAT_PATH, json=body), 503, "generation_stalled")
    wait_until(lambda: not station.tasks)


def test_model_and_fingerprint(station, client, strict_client):
    (model,) = strict_client.models.list()
    assert strict_client.models.retrieve(model.id) == model
    assert_error(client.get("/v1/models/some/other"), 404, "model_not_found", "model")
    body = create_body(stream_options={"include_usage": True})
    chunks = [*strict_client.chat.completions.create(**body, stream=True)]
    (fingerprint,) = {
        item.system_fingerprint for item in [*chunks, strict_client.chat.completions.create(**body)]
    }
    assert station.checkpoint.identity.weights_digest[:12] in fingerprint


def test_options_of_version_1_are_still_read(station, client):
    completion = client.post(CHAT_PATH, json=create_body()).json()
    (stream,) = station.saved_streams.values()
    options = {"version": 1, "is_chat": True, "created": completion["created"], "include_usage": False}
    stream.request = msgspec.structs.replace(stream.request, options=msgspec.json.encode(options))
    del completion["service_tier"]  # Version 1 sent none.
    assert client.get(f"{CHAT_PATH}/{completion['id']}").json() == completion


def test_echo_keeps_a_final_eos_token(station, client):
    prompt = station.tokenizer.encode_text("<s> one</s>", False)
    body = {"prompt": prompt, "echo": True, "max_tokens": 0, "logprobs": 0}
    (choice,) = client.post("/v1/completions", json=body).json()["choices"]
    assert (choice["text"], choice["logprobs"]["text_offset"]) == ("<s> one</s>", [0, 3, 7])


def test_offsets_fit_a_saved_echo_without_its_final_eos_token(station):
    prompt = tuple(station.tokenizer.encode_text("<s> one</s>", False))
    columns = CompletionLogprobs(station.tokenizer, StreamRequest(prompt_token_ids=prompt, max_tokens=1), 3)
    columns.add_prompt(SimpleNamespace(prompt_logprobs=(None, None)), "<s> one")
    assert columns.take_columns()["text_offset"] == [0, 3, 7]


def test_return_tokens_as_token_ids_is_refused(client):
    response = client.post("/v1/completions", json={"prompt": "a", "return_tokens_as_token_ids": True})
    assert_error(response, 400, "unsupported_value", "return_tokens_as_token_ids")
