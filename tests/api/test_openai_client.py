import asyncio

import openai
import pytest

from orbitmesh.protocol.streams import StreamError
from tests.support.api_requests import create_body
from tests.support.fake_station import get_token_text

EXPECTED_TEXT = "".join(map(get_token_text, range(3)))


@pytest.fixture
def options(station):
    return {"base_url": station.url + "/v1", "api_key": "unused", "max_retries": 0}


def test_synchronous_client(station, options):
    with openai.OpenAI(**options) as client:
        assert [model.id for model in client.models.list()] == [station.context.model.name]
        completion = client.chat.completions.create(**create_body())
        assert (completion.choices[0].message.content, completion.usage.completion_tokens) == (
            EXPECTED_TEXT,
            3,
        )
        assert client.chat.completions.retrieve(completion.id) == completion
        assert client.chat.completions.delete(completion.id).deleted
        with client.chat.completions.stream(**create_body()) as stream:
            assert "".join(event.delta for event in stream if event.type == "content.delta") == EXPECTED_TEXT
        body = create_body("/v1/completions")
        assert client.completions.create(**body).choices[0].text == EXPECTED_TEXT
        chunks = client.completions.create(**body, stream=True)
        assert "".join(chunk.choices[0].text for chunk in chunks) == EXPECTED_TEXT


def test_asynchronous_client(options):
    async def request_texts():
        async with openai.AsyncOpenAI(**options) as client:
            completion = await client.chat.completions.create(**create_body())
            stream = await client.chat.completions.create(**create_body(stream=True))
            parts = [chunk.choices[0].delta.content async for chunk in stream]
            return completion.choices[0].message.content, "".join(parts)

    assert asyncio.run(request_texts()) == (EXPECTED_TEXT, EXPECTED_TEXT)


def test_refusals_raise_before_and_during_a_stream(station, options):
    station.token_limit, station.failure = 1, StreamError("context_lost", "The KV rows are lost.")
    with openai.OpenAI(**options) as client:
        stream = client.chat.completions.create(**create_body(stream=True))
        assert next(stream).sequence_number == 0
        with pytest.raises(openai.APIError, match="The KV rows are lost"):
            next(stream)
        station.refusal = StreamError("overloaded", "The queue is full.")
        with pytest.raises(openai.RateLimitError, match="The queue is full"):
            client.chat.completions.create(**create_body(stream=True))
