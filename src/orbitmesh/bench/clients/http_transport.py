"""Streams chat completions from stations over HTTP."""

import secrets
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec

from orbitmesh.bench.clients.transport import ChatRequest, ConnectionListener
from orbitmesh.client.http_stations import ErrorBody, HttpStations, create_resume_query, read_events
from orbitmesh.client.resumption import Ending
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import Token, TraceEntry
from orbitmesh.scenario.nodes import NodeDirectory

COMPLETIONS_PATH = "/v1/chat/completions"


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


class PromptDetails(msgspec.Struct):
    cached_tokens: int


class Usage(msgspec.Struct):
    prompt_tokens_details: PromptDetails


class Chunk(msgspec.Struct):
    id: str = ""
    system_fingerprint: str = ""
    choices: list[Choice] = []
    sequence_number: int = -1
    epoch: int = -1
    state_digest: str = ""
    trace: list[dict[str, Any]] | None = None
    usage: Usage | None = None
    error: ErrorBody | None = None


CHUNK_DECODER = msgspec.json.Decoder(Chunk)


def _create_sampling_fields(request: ChatRequest) -> dict[str, Any]:
    fields: dict[str, Any] = msgspec.to_builtins(request.sampling)
    if (count := fields.pop("top_logprob_count", None)) is not None:
        fields |= {"logprobs": True, "top_logprobs": count}
    if fields.pop("grammar", None):
        schema = {"name": "reply", "schema": request.json_schema}
        fields["response_format"] = {"type": "json_schema", "json_schema": schema}
    return fields


class HttpTransport(HttpStations):
    def __init__(
        self,
        session: aiohttp.ClientSession,
        station_urls: Sequence[str],
        time_scale: float = 1.0,
        nodes: NodeDirectory | None = None,
        api_keys: Sequence[str] = (),
    ) -> None:
        """nodes resolves the satellite names of traces. Without it, traces are discarded.

        api_keys replace the key of session.
        """
        super().__init__(session, station_urls, time_scale)
        self._nodes = nodes
        self._api_keys = api_keys
        self._key_prefix = secrets.token_hex(12)

    def create_stream(self, station: int, request: ChatRequest, listener: ConnectionListener) -> Cancellable:
        body = {
            "messages": request.messages,
            "max_tokens": request.max_tokens,
            "ignore_eos": request.ignore_eos,
            "stream": True,
            "service_tier": request.service_tier,
            "stream_options": {"include_usage": True},
            "return_token_ids": True,
            "separate_reasoning": False,  # The text is checked against the token ids.
            "return_trace": request.return_trace,
            **_create_sampling_fields(request),
        }
        headers = {"Idempotency-Key": f"{self._key_prefix}-{request.request_id}"}
        headers |= self._create_key_header(request.key_index)
        return self._open_stream(station, "POST", COMPLETIONS_PATH, listener, json=body, headers=headers)

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener, key_index: int
    ) -> Cancellable:
        path = f"{COMPLETIONS_PATH}/{stream_id}{create_resume_query(starting_after)}"
        return self._open_stream(station, "GET", path, listener, headers=self._create_key_header(key_index))

    def _create_key_header(self, key_index: int) -> dict[str, str]:
        return {"Authorization": f"Bearer {self._api_keys[key_index]}"} if self._api_keys else {}

    def _open_stream(
        self, station: int, method: str, path: str, listener: ConnectionListener, **options: Any
    ) -> Cancellable:
        def handle_data(data: bytes) -> Ending | None:
            chunk = CHUNK_DECODER.decode(data)
            if chunk.error is not None:
                return Ending("error", chunk.error.code or "", chunk.error.message)
            if chunk.usage is not None:
                listener.handle_usage(chunk.usage.prompt_tokens_details.cached_tokens)
            for choice in chunk.choices:
                for token_id in choice.token_ids or ():
                    trace = self._convert_trace(chunk.trace)
                    fields = (chunk.sequence_number, token_id, chunk.epoch, chunk.state_digest, trace)
                    token = Token(*fields, logprobs=choice.get_logprobs())
                    listener.handle_token(
                        chunk.id, token, choice.delta.content or "", chunk.system_fingerprint
                    )
            return None

        async def read_response(response: aiohttp.ClientResponse) -> Ending:
            if not response.ok:
                return self.parse_refusal(response, await response.read())
            listener.handle_start()
            return await read_events(response, handle_data, listener.handle_keep_alive)

        return self.open_connection(station, method, path, read_response, listener.handle_end, **options)

    def _convert_trace(self, entries: list[dict[str, Any]] | None) -> tuple[TraceEntry, ...] | None:
        if entries is None or self._nodes is None:
            return None
        return tuple(
            TraceEntry(entry["layer"], entry["block"], self._nodes.get_id(entry["satellite"]), entry["epoch"])
            for entry in entries
        )
