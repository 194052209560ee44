"""Relays the chat box's requests, so that the browser needs neither the API key nor a second origin."""

from collections.abc import AsyncIterator, Sequence

import msgspec
from pydantic import BaseModel, NonNegativeInt

from orbitmesh.api.openai.formatting import encode_event
from orbitmesh.client.http_stations import HttpStations, create_http_session
from orbitmesh.client.relay import HttpRequest, RelayClient, StreamEvent
from orbitmesh.client.resumption import Ending

RETRY_TIMEOUT_S = 60.0


class ChatRequest(BaseModel):
    station: NonNegativeInt
    """An index into the scenario's stations."""
    messages: list[dict[str, str]]
    max_tokens: int


async def relay_chat(
    station_urls: Sequence[str], chat: ChatRequest, api_key: str | None, time_scale: float
) -> AsyncIterator[bytes]:
    """Yield the chunks, a `failover` event before each retry at the next station, and [DONE] or an error."""

    def report_failure(_url: str, ending: Ending) -> None:
        reason = (
            ending.message if ending.kind in ("error", "refused") else f"The connection is {ending.kind}."
        )
        client.output.put_nowait(StreamEvent("", msgspec.json.encode({"failover": reason})))

    fields = {"stream": True, "return_trace": True, "separate_reasoning": False, "truncation": "auto"}
    body = msgspec.json.encode(chat.model_dump(exclude={"station"}) | fields)
    request = HttpRequest("POST", "/v1/chat/completions", {"Content-Type": "application/json"}, body)
    async with create_http_session(api_key) as session:
        stations = HttpStations(session, station_urls, time_scale)
        client = RelayClient(stations, chat.station, request, RETRY_TIMEOUT_S, report_failure)
        try:
            while event := await client.output.get():
                if isinstance(event, StreamEvent):
                    yield b"data: " + event.data + b"\n\n"
        finally:
            client.stop()
    if client.outcome == "completed":
        yield b"data: [DONE]\n\n"
    else:
        yield encode_event({"error": {"code": client.ending.code, "message": client.ending.message}})
