"""The load: conversations, some of which disconnect, race at two stations, or delete their stream."""

import asyncio
import math
import time
from random import Random
from typing import Any, NamedTuple

from audit.client import ACCOUNTS, Client
from audit.records import Stream
from audit.sampling import draw_sampling_fields

WORDS = "the ship engine water pump cargo weather report mine road fuel level doctor night wind north"
ORDINARY_TOKEN_IDS = range(300, 30000)


class LogNormal(NamedTuple):
    mean: float
    sigma: float
    maximum: int

    def draw_value(self, random: Random) -> int:
        value = random.lognormvariate(math.log(self.mean) - self.sigma**2 / 2, self.sigma)
        return min(self.maximum, math.ceil(value))


class Load(NamedTuple):
    prompt_length: LogNormal
    max_tokens: LogNormal
    pause_s: LogNormal
    max_history_token_count: int
    trace_share: float
    constrained_share: float
    tiers: tuple[str, ...] = ("default",)
    """Sessions take these values of service_tier in turn."""


def create_stream(key: str, max_tokens: int, return_trace: bool, account: str = "", **prompt: Any) -> Stream:
    """prompt is messages=[...] for a chat, or prompt=[token ids] for a completion, and sampling fields."""
    body: dict[str, Any] = {"stream": True, "ignore_eos": True, "return_token_ids": True}
    body |= {"max_tokens": max_tokens, "return_trace": return_trace, **prompt}
    path = "/v1/chat/completions" if "messages" in prompt else "/v1/completions"
    return Stream(key, path, body, prompt.get("prompt", []), account=account)


class Session:
    def __init__(self, client: Client, streams: list[Stream], index: int, seed: int, load: Load) -> None:
        """The session with index -1 runs the control turns."""
        self._load = load
        self._account = ACCOUNTS[index % len(ACCOUNTS)]
        self._service_tier = load.tiers[index % len(load.tiers)]
        self._client = client
        self._streams = streams
        self._is_chat = (index + index // 4) % 2 == 0
        self._random = Random(f"{seed}-{index}")
        self._sampling_random = Random(f"{seed}-{index}-sampling")
        stations = range(len(client.station_urls))
        self._station = self._random.choices(stations, [1 / (rank + 1) for rank in stations])[0]

    async def run_turns(self, delay_s: float, end_s: float) -> None:
        """Start no turn after the time end_s."""
        await asyncio.sleep(delay_s)
        previous: Stream | None = None
        while time.monotonic() < end_s:
            stream = self._create_turn(previous)
            self._streams.append(stream)
            readers = [self._read_plainly, self._disconnect_once, self._race_stations, self._delete_early]
            await self._random.choices(readers, [75, 10, 10, 5])[0](stream)
            token_count = len(stream.prompt_token_ids) + stream.count_tokens("read")
            has_room = token_count < self._load.max_history_token_count
            previous = stream if has_room and self._random.random() < 0.5 else None
            await asyncio.sleep(self._load.pause_s.draw_value(self._random))

    async def run_control_turns(self) -> None:
        """Add the kinds of stream that the mutations need, before the first fault."""
        traced, deleted, suspended = (
            create_stream(
                f"control-{count}",
                count,
                True,
                self._account,
                prompt=self._random.choices(ORDINARY_TOKEN_IDS, k=4),
            )
            for count in (8, 500, 400)
        )
        fields = draw_sampling_fields(self._sampling_random, is_chat=True, constrained_share=1, has_all=True)
        messages = [{"role": "user", "content": "report"}]
        constrained = create_stream("control-json", 150, False, self._account, messages=messages, **fields)
        self._streams += [traced, deleted, suspended, constrained]
        await asyncio.gather(
            self._read_plainly(traced),
            self._delete_early(deleted, 4),
            self._client.read_stream(suspended, self._station, should_stop=lambda item: item.end_index >= 4),
            self._read_plainly(constrained),
        )

    def _create_turn(self, previous: Stream | None) -> Stream:
        random, prompt_length = self._random, self._load.prompt_length.draw_value(self._random)
        connections = previous.connections if previous else []
        reply = {token.index: token for connection in connections for token in connection.tokens}.values()
        options = (f"turn-{len(self._streams)}", self._load.max_tokens.draw_value(random))
        return_trace = random.random() < self._load.trace_share
        fields = draw_sampling_fields(self._sampling_random, self._is_chat, self._load.constrained_share)
        fields |= {"account": self._account, "service_tier": self._service_tier}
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
