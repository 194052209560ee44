"""The load: conversations, some of which disconnect, race at two stations, or delete their stream."""

import asyncio
import math
from random import Random
from typing import Any

from audit.client import Client
from audit.records import Stream
from audit.sampling import draw_sampling_fields

WORDS = "the ship engine water pump cargo weather report mine road fuel level doctor night wind north"
TRACE_SHARE = 0.15
MAX_HISTORY_TOKEN_COUNT = 500
ORDINARY_TOKEN_IDS = range(300, 30000)


def create_stream(key: str, max_tokens: int, return_trace: bool, **prompt: Any) -> Stream:
    """prompt is messages=[...] for a chat, or prompt=[token ids] for a completion, and sampling fields."""
    body: dict[str, Any] = {"stream": True, "ignore_eos": True, "return_token_ids": True}
    body |= {"max_tokens": max_tokens, "return_trace": return_trace, **prompt}
    path = "/v1/chat/completions" if "messages" in prompt else "/v1/completions"
    return Stream(key, path, body, prompt.get("prompt", []))


class Session:
    def __init__(self, client: Client, streams: list[Stream], index: int, seed: int) -> None:
        self._client = client
        self._streams = streams
        self._is_chat = index % 2 == 0
        self._random = Random(f"{seed}-{index}")
        self._sampling_random = Random(f"{seed}-{index}-sampling")
        stations = range(len(client.station_urls))
        self._station = self._random.choices(stations, [1 / (rank + 1) for rank in stations])[0]

    async def run_turns(self, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        previous: Stream | None = None
        while True:
            stream = self._create_turn(previous)
            self._streams.append(stream)
            readers = [self._read_plainly, self._disconnect_once, self._race_stations, self._delete_early]
            await self._random.choices(readers, [75, 10, 10, 5])[0](stream)
            has_room = len(stream.prompt_token_ids) + stream.count_tokens("read") < MAX_HISTORY_TOKEN_COUNT
            previous = stream if has_room and self._random.random() < 0.5 else None
            await asyncio.sleep(self._draw_log_normal(8, 0.5, 30))

    async def run_control_turns(self) -> None:
        """Add the kinds of stream that the mutations need, before the first fault."""
        traced, deleted, suspended = (
            create_stream(
                f"control-{count}", count, True, prompt=self._random.choices(ORDINARY_TOKEN_IDS, k=4)
            )
            for count in (8, 500, 400)
        )
        fields = draw_sampling_fields(self._sampling_random, is_chat=True, has_all=True)
        messages = [{"role": "user", "content": "report"}]
        constrained = create_stream("control-json", 150, False, messages=messages, **fields)
        self._streams += [traced, deleted, suspended, constrained]
        await asyncio.gather(
            self._read_plainly(traced),
            self._delete_early(deleted, 4),
            self._client.read_stream(suspended, self._station, should_stop=lambda item: item.end_index >= 4),
            self._read_plainly(constrained),
        )

    def _draw_log_normal(self, mean: float, sigma: float, maximum: int) -> int:
        return min(maximum, math.ceil(self._random.lognormvariate(math.log(mean) - sigma**2 / 2, sigma)))

    def _create_turn(self, previous: Stream | None) -> Stream:
        random, prompt_length = self._random, self._draw_log_normal(40, 1.0, 400)
        connections = previous.connections if previous else []
        reply = {token.index: token for connection in connections for token in connection.tokens}.values()
        options = (f"turn-{len(self._streams)}", self._draw_log_normal(110, 0.8, 500))
        return_trace = random.random() < TRACE_SHARE
        fields = draw_sampling_fields(self._sampling_random, self._is_chat)
        if not self._is_chat:
            token_ids = (previous.prompt_token_ids if previous else []) + [item.token_id for item in reply]
            token_ids += random.choices(ORDINARY_TOKEN_IDS, k=prompt_length)
            return create_stream(*options, return_trace, prompt=token_ids, **fields)
        answer = {"role": "assistant", "content": "".join(token.text for token in reply)}
        history = [*previous.body["messages"], answer] if previous else []
        question = {"role": "user", "content": " ".join(random.choices(WORDS.split(), k=prompt_length))}
        return create_stream(*options, return_trace, messages=[*history, question], **fields)

    async def _read_plainly(self, stream: Stream) -> None:
        await self._client.read_stream(stream, self._station)

    async def _disconnect_once(self, stream: Stream) -> None:
        count = self._random.randint(1, stream.body["max_tokens"])
        await self._client.read_stream(
            stream, self._station, should_stop=lambda connection: connection.end_index >= count
        )
        await self._client.read_stream(stream, self._station + 1, first_index=self._random.randint(0, count))

    async def _race_stations(self, stream: Stream) -> None:
        await asyncio.gather(*(self._client.read_stream(stream, self._station + step) for step in (0, 1)))
        await self._client.send_request(stream, self._station + 2, "conflict")

    async def _delete_early(self, stream: Stream, count: int = 0) -> None:
        count = count or self._random.randint(1, stream.body["max_tokens"])
        async with asyncio.TaskGroup() as tasks:
            reader = tasks.create_task(self._read_plainly(stream))
            while stream.count_tokens("read") < count and not reader.done():
                await asyncio.sleep(0.2)
            await self._client.send_request(stream, self._station + 1, "delete")
            await self._client.read_stream(stream, self._station + 2)
