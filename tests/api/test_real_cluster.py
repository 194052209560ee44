"""Sampling, tools and the Responses API on real processes, through the openai package."""

import json
from itertools import islice

import openai
import psutil
import pytest

from orbitmesh.model.grammar.grammar import create_json_grammar
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling_options import SamplingOptions
from tests.support.api_requests import MESSAGES, TOOLS, WEATHER_FUNCTION
from tests.support.cluster import start_cluster, wait_until
from tests.support.mesh_cluster import SLICED_BANDS

SAMPLING = {"temperature": 0.7, "top_p": 0.9}
TOKEN_COUNT = 16


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, tiny_model_directory):
    arguments = [f"--set={setting}" for setting in SLICED_BANDS]
    with start_cluster(tmp_path_factory.mktemp("api"), tiny_model_directory, *arguments) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def clients(cluster):
    return [
        openai.OpenAI(base_url=url + "/v1", api_key="unused", _strict_response_validation=True)
        for url in cluster.station_urls[:2]
    ]


def test_sampled_chat_equals_the_reference_across_a_resume(clients, tiny_model):
    options = SAMPLING | {"seed": 5, "frequency_penalty": 0.5}
    with clients[0].chat.completions.create(
        **options,
        model="any",
        messages=MESSAGES,
        max_tokens=TOKEN_COUNT,
        logit_bias={"700": 3},
        logprobs=True,
        stream=True,
        extra_body={"return_token_ids": True, "ignore_eos": True, "top_k": 50},
    ) as stream:
        chunks = list(islice(stream, 3))
    chunk_type = type(chunks[0])
    path = f"/chat/completions/{chunks[0].id}?stream=true&starting_after=2"
    chunks += clients[1].get(path, cast_to=chunk_type, stream=True, stream_cls=openai.Stream[chunk_type])
    sampling = SamplingOptions(**options, top_k=50, logit_bias=((700, 3),), top_logprob_count=0)
    expected = ReferenceDecoder(tiny_model).decode(chunks[0].prompt_token_ids, TOKEN_COUNT, True, sampling)
    choices = [chunk.choices[0] for chunk in chunks]
    assert [choice.token_ids[0] for choice in choices] == expected.token_ids
    logprobs = [choice.logprobs.content[0].logprob for choice in choices]
    assert logprobs == [entry.logprob for entry in expected.logprobs]


def test_echo_gives_the_reference_logprobs_of_each_prompt(clients, tiny_model):
    prompts = [[1, 700, 701, 702], [1, 900, 901]]
    completion = clients[0].post(  # The package's types lack the null of a prompt's first token.
        "/completions", cast_to=object, body={"prompt": prompts, "max_tokens": 0, "echo": True, "logprobs": 1}
    )
    sampling = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)
    for prompt, choice in zip(prompts, completion["choices"], strict=True):
        expected = ReferenceDecoder(tiny_model).decode(prompt, 1, False, sampling).prompt_logprobs
        assert choice["logprobs"]["token_logprobs"] == [None, *(entry.logprob for entry in expected)]


def test_required_call_matches_its_parameters(clients):
    completion = clients[0].chat.completions.create(
        model="any", messages=MESSAGES, tools=TOOLS, tool_choice="required", parallel_tool_calls=False
    )
    (call,) = completion.choices[0].message.tool_calls
    assert (completion.choices[0].finish_reason, call.function.name) == ("tool_calls", "get_weather")
    assert json.loads(call.function.arguments) in ({"city": "Oslo"}, {"city": "Tromsø"})


def test_constrained_response_equals_the_reference_across_a_resume(clients, tiny_model):
    schema = WEATHER_FUNCTION["parameters"]
    with clients[0].responses.create(
        **SAMPLING,
        input="Hello",
        text={"format": {"type": "json_schema", "name": "city", "schema": schema}},
        stream=True,
        extra_body={"return_token_ids": True, "seed": 3},
    ) as stream:
        events = list(islice(stream, 6))
    events += clients[1].responses.retrieve(events[0].response.id, stream=True, starting_after=5)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    response = events[-1].response
    sampling = SamplingOptions(**SAMPLING, seed=3, grammar=create_json_grammar(schema))
    expected = ReferenceDecoder(tiny_model).decode(response.prompt_token_ids, 500, False, sampling)
    assert response.token_ids == expected.token_ids
    assert "".join(event.delta for event in events if event.type.endswith("delta")) == response.output_text
    assert list(json.loads(response.output_text)) == ["city"]


def test_satellites_match_a_grammar_in_child_processes_that_end_with_the_run(cluster, clients):
    satellites = [
        psutil.Process(node["pid"]) for node in cluster.get_status()["nodes"] if node["role"] == "satellite"
    ]

    def count_children():
        children = [child for satellite in satellites for child in satellite.children()]
        return sum(child.status() != psutil.STATUS_ZOMBIE for child in children)

    body = {"model": "any", "messages": MESSAGES, "response_format": {"type": "json_object"}}
    with clients[0].chat.completions.create(**body, stream=True, extra_body={"ignore_eos": True}) as stream:
        next(stream)
        assert any(satellite.children() for satellite in satellites)
    wait_until(lambda: count_children() == 0)
