"""Faults on real processes of `small`, seen through the stock openai client."""

import asyncio
import signal
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

import openai
import psutil
import pytest
from openai.types.chat import ChatCompletionChunk

from orbitmesh.model.reference import ReferenceDecoder
from tests.support.cluster import RunningCluster, start_cluster, wait_until

TOKEN_COUNT = 120
MESSAGES = [{"role": "user", "content": "Describe the orbit of a satellite."}]
REQUEST = {
    "model": "any",
    "messages": MESSAGES,
    "max_tokens": TOKEN_COUNT,
    "stream": True,
    "extra_body": {"ignore_eos": True, "return_token_ids": True, "return_trace": True},
}


@pytest.fixture(scope="module")
def expected_tokens(tiny_model) -> list[tuple[int, str]]:
    prompt = tiny_model.tokenizer.encode_chat(MESSAGES)
    return list(zip(*ReferenceDecoder(tiny_model).decode(prompt, TOKEN_COUNT, True)[:2], strict=True))


@pytest.fixture(params=["lanes", "bands"])
def layout_option(request) -> str:
    return f"--set=service.layout={request.param}"


@pytest.fixture
def cluster(tmp_path, tiny_model_directory, layout_option) -> Iterator[RunningCluster]:
    with start_cluster(tmp_path, tiny_model_directory, layout_option) as cluster:
        yield cluster


def get_options(cluster: RunningCluster, station_index: int) -> dict:
    return {"base_url": cluster.station_urls[station_index] + "/v1", "api_key": "unused", "max_retries": 0}


def create_stream(cluster: RunningCluster) -> Iterator[ChatCompletionChunk]:
    return filter(has_token, openai.OpenAI(**get_options(cluster, 0)).chat.completions.create(**REQUEST))


def resume_stream(cluster: RunningCluster, stream_id: str, starting_after: int) -> list[ChatCompletionChunk]:
    with openai.OpenAI(**get_options(cluster, 1)) as client:
        stream = client.get(
            f"/chat/completions/{stream_id}?stream=true&starting_after={starting_after}",
            cast_to=ChatCompletionChunk,
            stream=True,
            stream_cls=openai.Stream[ChatCompletionChunk],
        )
        return list(filter(has_token, stream))


def has_token(chunk: ChatCompletionChunk) -> bool:
    return bool(chunk.choices and getattr(chunk.choices[0], "token_ids", None))


def get_tokens(chunks: list[ChatCompletionChunk]) -> list[tuple[int, str]]:
    return [(chunk.choices[0].token_ids[0], chunk.state_digest) for chunk in chunks]


def get_head_satellite(chunk: ChatCompletionChunk) -> str:
    return next(entry["satellite"] for entry in chunk.trace if entry["block"] == "head")


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def test_streams_survive_a_satellite_kill_and_a_station_kill(cluster, expected_tokens):
    stream = create_stream(cluster)
    chunks = list(islice(stream, 5))
    satellite = get_head_satellite(chunks[-1])
    cluster.inject_fault("kill", nodes=[satellite])
    chunks += stream
    assert get_tokens(chunks) == expected_tokens
    assert get_head_satellite(chunks[-1]) != satellite

    stream = create_stream(cluster)
    chunks = list(islice(stream, 5))
    cluster.inject_fault("kill", nodes=["station-00"])
    with pytest.raises(Exception, match=r"(?i)connection|incomplete"):
        chunks.extend(stream)
    chunks += resume_stream(cluster, chunks[0].id, len(chunks) - 1)
    assert get_tokens(chunks) == expected_tokens


def test_stream_survives_sigkill_of_the_whole_cluster(
    cluster, tmp_path, tiny_model_directory, expected_tokens, layout_option
):
    stream = create_stream(cluster)
    chunks = list(islice(stream, 10))
    processes = psutil.Process(cluster.process.pid).children(recursive=True)
    cluster.process.send_signal(signal.SIGSTOP)
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    cluster.stop(signal.SIGKILL)
    wait_until(lambda: not any(map(is_alive, processes)))
    with start_cluster(tmp_path, tiny_model_directory, layout_option) as restarted_cluster:
        assert get_tokens(resume_stream(restarted_cluster, chunks[0].id, -1)) == expected_tokens
    assert get_tokens(chunks) == expected_tokens[:10]


def test_stream_survives_the_kill_of_an_etcd_member(
    tmp_path, tiny_model_directory, expected_tokens, layout_option
):
    with start_cluster(tmp_path, tiny_model_directory, layout_option, "--store", "etcd") as cluster:
        stream = create_stream(cluster)
        chunks = list(islice(stream, 5))
        cluster.inject_fault("kill", nodes=["store-0"])
        assert get_tokens([*chunks, *stream]) == expected_tokens
        assert get_tokens(resume_stream(cluster, chunks[0].id, -1)) == expected_tokens


def test_refusal_raises_in_both_clients_and_a_resume_works(cluster, expected_tokens):
    satellites = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "satellite"]

    async def read_until_refusal() -> None:
        async with openai.AsyncOpenAI(**get_options(cluster, 0)) as client:
            stream = await client.chat.completions.create(**REQUEST)
            async for chunk in stream:
                asynchronous_chunks.extend(filter(has_token, [chunk]))
                if has_token(chunk) and len(asynchronous_chunks) == 1:
                    cluster.inject_fault("pause", 13, nodes=satellites)

    stream, asynchronous_chunks = create_stream(cluster), []
    chunks = [next(stream)]
    with pytest.raises(openai.APIError) as asynchronous_error:
        asyncio.run(read_until_refusal())
    with pytest.raises(openai.APIError) as error:
        chunks.extend(stream)
    assert error.value.code == asynchronous_error.value.code == "generation_stalled"
    wait_until(lambda: not cluster.get_status()["faults"])
    for received in (chunks, asynchronous_chunks):
        remaining_chunks = resume_stream(cluster, received[0].id, len(received) - 1)
        assert get_tokens(received + remaining_chunks) == expected_tokens
