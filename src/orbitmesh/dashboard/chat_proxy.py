"""Relays the chat box's requests, so that the browser needs neither the API key nor a second origin."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Sequence
from typing import Any

import aiohttp
import msgspec
from pydantic import BaseModel, NonNegativeInt

from orbitmesh.api.errors import ApiError
from orbitmesh.api.formatting import encode_event

SILENCE_TIMEOUT_S = 5.0
ADMISSION_TIMEOUT_S = 12.0
"""Longer than the 10 s for which a station may queue a request before it sends headers."""
RETRY_DELAY_S = 1.0
MAX_FAILURE_COUNT = 30
"""The number of consecutive connections without a token after which the reply fails."""


class ChatRequest(BaseModel):
    station: NonNegativeInt
    """An index into the scenario's stations."""
    messages: list[dict[str, str]]
    max_tokens: int


class ChatRelay:
    """One reply, which continues at the next station when a connection fails."""

    def __init__(self, station_urls: Sequence[str], chat: ChatRequest, time_scale: float) -> None:
        self._urls = [url + "/v1/chat/completions" for url in station_urls]
        self._chat = chat
        self._time_scale = time_scale
        self._station = chat.station
        self._last_chunk: dict[str, Any] | None = None

    async def relay_events(self, api_key: str | None) -> AsyncIterator[bytes]:
        """Yield the chunks, a `failover` event at each change of station, and then [DONE] or an error."""
        headers = {"Idempotency-Key": secrets.token_hex(16)}
        headers |= {"Authorization": f"Bearer {api_key}"} if api_key else {}
        failure_count = 0
        async with aiohttp.ClientSession(headers=headers, timeout=aiohttp.ClientTimeout()) as session:
            while True:
                try:
                    async with await self._send_request(session) as response:
                        while chunk := await self._read_chunk(response):
                            self._last_chunk, failure_count = chunk, 0
                            yield encode_event(chunk)
                    yield b"data: [DONE]\n\n"
                    return
                except (aiohttp.ClientError, TimeoutError):
                    failure = ApiError("not_ready", "The station does not respond.")
                except ApiError as error:
                    failure = error
                failure_count += 1
                is_retryable = failure.status >= 500 or (failure.status == 429 and self._last_chunk)
                if not is_retryable or failure_count >= MAX_FAILURE_COUNT:
                    yield encode_event(failure.create_body())
                    return
                self._station = (self._station + 1) % len(self._urls)
                yield encode_event({"failover": {"station": self._station, "reason": str(failure)}})
                await asyncio.sleep(RETRY_DELAY_S * self._time_scale if failure_count > 1 else 0)

    async def _send_request(self, session: aiohttp.ClientSession) -> aiohttp.ClientResponse:
        url, chunk = self._urls[self._station], self._last_chunk
        async with asyncio.timeout((SILENCE_TIMEOUT_S if chunk else ADMISSION_TIMEOUT_S) * self._time_scale):
            if chunk:
                query = {"stream": "true", "starting_after": chunk["sequence_number"]}
                response = await session.get(f"{url}/{chunk['id']}", params=query)
            else:
                body = self._chat.model_dump(exclude={"station"}) | {"stream": True, "return_trace": True}
                response = await session.post(url, json=body)
            if not response.ok:
                _raise_if_error(await response.json())
        return response

    async def _read_chunk(self, response: aiohttp.ClientResponse) -> dict[str, Any] | None:
        """Return None at [DONE]."""
        timeout_s = SILENCE_TIMEOUT_S * self._time_scale
        while line := await asyncio.wait_for(response.content.readline(), timeout_s):
            if line.startswith(b"data: [DONE]"):
                return None
            if line.startswith(b"data: "):
                chunk: dict[str, Any] = msgspec.json.decode(line.removeprefix(b"data: "))
                _raise_if_error(chunk)
                return chunk
        raise aiohttp.ServerDisconnectedError


def _raise_if_error(body: dict[str, Any]) -> None:
    if error := body.get("error"):
        raise ApiError(error["code"], error["message"])
