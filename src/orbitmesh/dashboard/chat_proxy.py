"""Relays the chat box's requests, so that the browser needs neither the API key nor a second origin."""

from collections.abc import AsyncIterator

import aiohttp
from pydantic import BaseModel, NonNegativeInt

from orbitmesh.api.errors import ApiError
from orbitmesh.api.formatting import encode_event

SILENCE_TIMEOUT_S = 15.0
"""Longer than the 10 s for which a station may queue a request before it sends headers."""


class ChatRequest(BaseModel):
    station: NonNegativeInt
    """An index into the scenario's stations."""
    messages: list[dict[str, str]]
    max_tokens: int


async def relay_chat(station_url: str, chat: ChatRequest, api_key: str | None) -> AsyncIterator[bytes]:
    """Yield the station's events. A refusal or a lost station becomes an error event."""
    body = {"messages": chat.messages, "max_tokens": chat.max_tokens, "stream": True, "return_trace": True}
    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    timeout = aiohttp.ClientTimeout(connect=SILENCE_TIMEOUT_S, sock_read=SILENCE_TIMEOUT_S)
    try:
        async with (
            aiohttp.ClientSession(timeout=timeout, headers=headers) as session,
            session.post(station_url + "/v1/chat/completions", json=body) as response,
        ):
            if not response.ok:
                yield encode_event(await response.json())
                return
            partial_event = b""
            async for data in response.content.iter_any():
                events, separator, partial_event = (partial_event + data).rpartition(b"\n\n")
                yield events + separator
    except (aiohttp.ClientError, TimeoutError):
        yield encode_event(
            ApiError("not_ready", "The station does not respond; choose another.").create_body()
        )
