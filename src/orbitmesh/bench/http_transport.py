"""Streams chat completions from stations over HTTP."""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import aiohttp
import msgspec

from orbitmesh.bench.transport import ChatRequest, ConnectionListener, Ending, is_retryable_status
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token, TraceEntry
from orbitmesh.scenario.nodes import NodeDirectory

COMPLETIONS_PATH = "/v1/chat/completions"


class ErrorBody(msgspec.Struct):
    message: str = ""
    code: str | None = None


class Delta(msgspec.Struct):
    content: str | None = None


class LogprobEntry(msgspec.Struct):
    logprob: float


class ChoiceLogprobs(msgspec.Struct):
    content: list[LogprobEntry] | None = None


class Choice(msgspec.Struct):
    delta: Delta
    token_ids: list[int] | None = None
    logprobs: ChoiceLogprobs | None = None

    def get_logprobs(self) -> TokenLogprobs | None:
        """Omits the alternatives, for which the API gives no token ids."""
        entries = self.logprobs.content if self.logprobs else None
        return TokenLogprobs(entries[0].logprob) if entries else None


class Chunk(msgspec.Struct):
    id: str = ""
    choices: list[Choice] = []
    sequence_number: int = -1
    epoch: int = -1
    state_digest: str = ""
    trace: list[dict[str, Any]] | None = None
    error: ErrorBody | None = None


CHUNK_DECODER = msgspec.json.Decoder(Chunk)


@dataclass(frozen=True)
class Handle:
    cancel_source: Callable[[], object]

    def cancel(self) -> None:
        self.cancel_source()


def create_http_session(api_key: str | None) -> aiohttp.ClientSession:
    """Return a session with no timeout, and with no pool, whose stale connections would look like faults."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=aiohttp.ClientTimeout(),
        headers={"Authorization": f"Bearer {api_key}"} if api_key else None,
    )


def _create_sampling_fields(request: ChatRequest) -> dict[str, Any]:
    fields: dict[str, Any] = msgspec.to_builtins(request.sampling)
    if (count := fields.pop("top_logprob_count", None)) is not None:
        fields |= {"logprobs": True, "top_logprobs": count}
    if fields.pop("grammar", None):
        schema = {"name": "reply", "schema": request.json_schema}
        fields["response_format"] = {"type": "json_schema", "json_schema": schema}
    return fields


class HttpTransport:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        station_urls: Sequence[str],
        time_scale: float = 1.0,
        nodes: NodeDirectory | None = None,
    ) -> None:
        """nodes resolves the satellite names of traces. Without it, traces are discarded."""
        self.station_count = len(station_urls)
        self._session = session
        self._urls = [url.rstrip("/").removesuffix("/v1") + COMPLETIONS_PATH for url in station_urls]
        self._time_scale = time_scale
        self._nodes = nodes
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self._key_prefix = secrets.token_hex(12)

    def get_time(self) -> float:
        return (self._loop.time() - self._start_time) / self._time_scale

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable:
        return self._loop.call_at(self._start_time + time * self._time_scale, callback, *arguments)

    async def sleep_until(self, time: float) -> None:
        await asyncio.sleep((time - self.get_time()) * self._time_scale)

    def create_stream(self, station: int, request: ChatRequest, listener: ConnectionListener) -> Cancellable:
        body = {
            "messages": request.messages,
            "max_tokens": request.max_tokens,
            "ignore_eos": request.ignore_eos,
            "stream": True,
            "return_token_ids": True,
            "return_trace": request.return_trace,
            **_create_sampling_fields(request),
        }
        headers = {"Idempotency-Key": f"{self._key_prefix}-{request.request_id}"}
        return self._open_connection(listener, "POST", self._urls[station], json=body, headers=headers)

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener
    ) -> Cancellable:
        query = {"stream": "true"} | ({"starting_after": str(starting_after)} if starting_after >= 0 else {})
        return self._open_connection(listener, "GET", f"{self._urls[station]}/{stream_id}", params=query)

    def _open_connection(self, listener: ConnectionListener, method: str, url: str, **options: Any) -> Handle:
        async def run_connection() -> None:
            try:
                async with self._session.request(method, url, **options) as response:
                    if response.ok:
                        ending = await self._read_events(response, listener)
                    else:
                        ending = await self._read_refusal(response)
            except (aiohttp.ClientError, OSError) as error:
                ending = Ending("broken", type(error).__name__, str(error))
            except msgspec.DecodeError as error:
                ending = Ending("malformed", type(error).__name__, str(error))
            listener.handle_end(ending)

        return Handle(self._loop.create_task(run_connection()).cancel)

    async def _read_refusal(self, response: aiohttp.ClientResponse) -> Ending:
        # A proxy or the HTTP server itself may answer in plain text.
        body = await response.read() if response.content_type == "application/json" else b"{}"
        error = CHUNK_DECODER.decode(body).error or ErrorBody(response.reason or "")
        retry_after = response.headers.get("Retry-After", "")
        return Ending(
            "refused" if is_retryable_status(response.status) else "rejected",
            error.code or str(response.status),
            error.message,
            int(retry_after) / self._time_scale if retry_after.isdecimal() else 0.0,
        )

    async def _read_events(self, response: aiohttp.ClientResponse, listener: ConnectionListener) -> Ending:
        listener.handle_start()
        async for line in response.content:
            if line.startswith(b":"):
                listener.handle_keep_alive()
            elif line.startswith(b"data: [DONE]"):
                return Ending("done")
            elif line.startswith(b"data:"):
                chunk = CHUNK_DECODER.decode(line[len(b"data:") :])
                if chunk.error is not None:
                    return Ending("error", chunk.error.code or "", chunk.error.message)
                for choice in chunk.choices:
                    for token_id in choice.token_ids or ():
                        trace = self._convert_trace(chunk.trace)
                        fields = (chunk.sequence_number, token_id, chunk.epoch, chunk.state_digest, trace)
                        token = Token(*fields, logprobs=choice.get_logprobs())
                        listener.handle_token(chunk.id, token, choice.delta.content or "")
        return Ending("truncated", message="the response ended with neither [DONE] nor an error")

    def _convert_trace(self, entries: list[dict[str, Any]] | None) -> tuple[TraceEntry, ...] | None:
        if entries is None or self._nodes is None:
            return None
        return tuple(
            TraceEntry(entry["layer"], entry["block"], self._nodes.get_id(entry["satellite"]), entry["epoch"])
            for entry in entries
        )
