"""The request handlers of a station."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager
from functools import partial
from typing import Any

import msgspec
from fastapi import Request, Response
from fastapi.responses import JSONResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Metric

from orbitmesh.api import limits
from orbitmesh.api.background import BackgroundStreams
from orbitmesh.api.background_positions import PositionTable
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.authentication import ANONYMOUS_CLIENT, authenticate_request, get_idempotency_key
from orbitmesh.api.http.bodies import decode_fields, get_max_body_size, read_body
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.http.fair_sharing import FairPool, FairWorker, LoopScheduler
from orbitmesh.api.http.responses import BufferedResponse, CompletionResponse, ResponseContext
from orbitmesh.api.http.result_events import ResultEventsResponse
from orbitmesh.api.metrics import StationMetrics, render_text
from orbitmesh.api.openai.choices import ChoicesResponse
from orbitmesh.api.openai.formatting import ID_PREFIXES, Endpoint, ServedModel, decode_options
from orbitmesh.api.openai.grammar_checker import GrammarChecker
from orbitmesh.api.openai.parsing import (
    Generation,
    Origin,
    RequestParser,
    compute_completion_digest,
    compute_response_digest,
)
from orbitmesh.api.openai.responses_request import ResponsesRequest
from orbitmesh.api.saved_responses import SavedResponses
from orbitmesh.api.shared_metrics import SharedMetrics
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.context import get_context_limit
from orbitmesh.protocol.http_codes import RESULT_EVENTS_HEADER
from orbitmesh.protocol.streams import StreamError, StreamRequest

_DELETED_OBJECT_TYPES: dict[Endpoint, str] = {
    "chat": "chat.completion.deleted",
    "completions": "text_completion.deleted",
    "responses": "response.deleted",
}


class Endpoints:
    def __init__(
        self,
        station: StationInterface,
        scheduler: LoopScheduler,
        enter_node: EnterNode,
        time_scale: float,
        shared_metrics: SharedMetrics | None,
        positions: PositionTable,
    ) -> None:
        context = station.context
        context_limit = get_context_limit(context)
        self.metrics = StationMetrics(context.model.name)
        self._shared_metrics = shared_metrics
        self._station = station
        self._enter_node = enter_node
        self._parser = RequestParser(station.tokenizer, context_limit, context.model.shape.vocabulary_size)
        self._repeat_parser = RequestParser(
            station.tokenizer, context.model.max_position_count, context.model.shape.vocabulary_size
        )
        self._grammars = GrammarChecker(station.tokenizer, context.model.shape.vocabulary_size)
        self._next_metrics: asyncio.Task[bytes] | None = None
        self._next_metrics_time = 0.0
        self._context = ResponseContext(
            enter_node,
            self.metrics,
            self._get_served_model,
            time_scale,
            scheduler,
            FairWorker(),
            FairPool(limits.MAX_BUFFERED_BYTES, "buffered bytes"),
            BackgroundStreams(station, enter_node, self.metrics, time_scale, positions),
        )
        self._saved_responses = SavedResponses(self._context, station.streams, self._parser)
        self._model_fields = {
            "object": "model",
            "created": int(time.time()),
            "owned_by": "orbitmesh",
            "max_model_len": context_limit,
        }

    @property
    def context(self) -> ResponseContext:
        return self._context

    async def create_completion(self, request: Request) -> Response:
        origin = get_origin(request)
        account = self._station.accounts.get_limits(origin.scope)
        origin = origin._replace(allows_priority=account.allow_priority)
        async with self.receive_body(request) as (body, deadline):
            generation, slot = await self.parse_generation(_get_endpoint(request), body, origin, deadline)
        return self._add_result_events(
            request, self._start_generation(generation, origin.scope, slot), generation.is_streaming
        )

    async def parse_generation(
        self, endpoint: Endpoint, body: bytes, origin: Origin, deadline: float
    ) -> tuple[Generation, ExitStack | None]:
        """Return the checked request, and the reserved slot of a new background response."""
        context = self._context
        run_function = partial(context.worker.run_function, origin.scope, deadline=deadline)
        if endpoint != "responses":
            generation = await self._parse_completion(body, endpoint == "chat", origin, deadline)
            await self._grammars.check_grammars(origin.scope, generation.grammars, deadline)
            return generation, None
        parsed = await run_function(_parse_responses_body, body)
        messages = []
        try:
            if previous_id := parsed.body.previous_response_id:
                stream_id = _parse_stream_id(previous_id, "responses")
                messages = await self._saved_responses.read_conversation(stream_id, origin.scope, deadline)
            await self._saved_responses.resolve_references(parsed, origin.scope, deadline)
            generation = await run_function(self._parser.parse_response, parsed, messages, origin)
            await self._grammars.check_grammars(origin.scope, generation.grammars, deadline)
            slot = context.background.reserve_slot(origin.scope) if parsed.body.background else None
        except ApiError as error:
            saved = await self._find_repeated_request(origin, partial(compute_response_digest, parsed), error)
            return Generation([saved], 1, bool(parsed.fields.get("stream")), {}), None
        return generation, slot

    async def resume_completion(
        self, request: Request, stream: bool = False, starting_after: int = -1
    ) -> Response:
        scope = authenticate_request(request)
        if starting_after < -1:
            message = (
                f"starting_after={starting_after} is invalid; send a sequence_number, or -1 for all tokens."
            )
            raise ApiError("invalid_position", message, "starting_after")
        resume_stream = partial(self._station.streams.resume_stream, _get_stream_id(request), scope)
        open_from_start = partial(resume_stream, -1)
        if not stream:
            read_result = partial(open_from_start, is_read_only=_is_background)
            response = CompletionResponse(self._context, scope, read_result, stream)
        elif starting_after == -1 or _get_endpoint(request) == "responses":
            response = CompletionResponse(self._context, scope, open_from_start, stream, starting_after)
        else:
            open_stream = partial(resume_stream, starting_after)
            response = CompletionResponse(
                self._context, scope, open_stream, stream, starting_after, open_from_start
            )
        return self._add_result_events(request, response, stream)

    async def delete_completion(self, request: Request) -> Response:
        await self._end_stream(request, should_erase=_get_endpoint(request) == "responses")
        object_type = _DELETED_OBJECT_TYPES[_get_endpoint(request)]
        return JSONResponse(
            {"id": request.path_params["completion_id"], "object": object_type, "deleted": True}
        )

    async def cancel_response(self, request: Request) -> Response:
        await self._end_stream(request, should_erase=False)
        return await self.resume_completion(request)

    async def get_model(self, request: Request, model_id: str) -> Response:
        authenticate_request(request)
        if model_id not in (models := self._describe_models()):
            names = " and ".join(map(repr, models))
            raise ApiError("model_not_found", f"This station serves only {names}.", "model")
        return JSONResponse(models[model_id])

    async def list_models(self, request: Request) -> Response:
        authenticate_request(request)
        return JSONResponse({"object": "list", "data": list(self._describe_models().values())})

    async def tokenize_prompt(self, request: Request) -> Response:
        return await self._convert_body(request, self._parser.tokenize_body)

    async def detokenize_tokens(self, request: Request) -> Response:
        return await self._convert_body(request, self._parser.detokenize_body)

    async def check_health(self) -> Response:
        reason = self._enter_node(self._station.find_unavailable_reason)
        if reason is None:
            return JSONResponse({"status": "ok"})
        message = f"This station cannot produce a token: {reason}. Retry, or use another station."
        return ApiError("not_ready", message).create_response()

    async def render_metrics(self) -> Response:
        """Concurrent requests share one rendering, which begins after they have all arrived."""
        if self._next_metrics is None:
            self._next_metrics = asyncio.create_task(self._render_next_metrics())
        text = await asyncio.shield(self._next_metrics)
        await self._context.scheduler.wait_for_turn(ANONYMOUS_CLIENT)
        return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    def collect_metrics(self) -> list[Metric]:
        """Return those of this process."""
        counts = self._enter_node(self._station.get_counts)
        is_ready = self._enter_node(self._station.find_unavailable_reason) is None
        return self.metrics.collect_families({**counts, "is_ready": is_ready})

    async def _end_stream(self, request: Request, should_erase: bool) -> None:
        scope, stream_id = authenticate_request(request), _get_stream_id(request)
        result: asyncio.Future[StreamError | None] = asyncio.get_running_loop().create_future()
        self._enter_node(
            self._station.streams.delete_stream, stream_id, scope, result.set_result, should_erase
        )
        if error := await asyncio.shield(result):
            raise ApiError(error.code, error.message)

    def _get_served_model(self, model: str) -> ServedModel:
        station, context = self._station, self._station.context
        name = station.models.find_model_name(model) or context.model.name
        return ServedModel(name, context.model_identity.get_fingerprint(model), station.tokenizer)

    def _describe_models(self) -> dict[str, dict[str, Any]]:
        return {name: {"id": name, **self._model_fields} for name in self._station.models.list_names()}

    def _add_result_events(
        self, request: Request, response: CompletionResponse | ChoicesResponse, is_streaming: bool
    ) -> Response:
        if is_streaming or request.headers.get(RESULT_EVENTS_HEADER) != "true":
            return response
        return ResultEventsResponse(response, response.count_tokens, self._context.keep_alive_interval_s)

    def _start_generation(
        self, generation: Generation, scope: str, background_slot: ExitStack | None = None
    ) -> CompletionResponse | ChoicesResponse:
        if len(generation.requests) > 1:
            return ChoicesResponse(self._context, scope, self._station.streams, generation)
        open_stream = partial(self._station.streams.create_stream, generation.requests[0])
        return CompletionResponse(
            self._context, scope, open_stream, generation.is_streaming, background_slot=background_slot
        )

    async def _parse_completion(
        self, body: bytes, is_chat: bool, origin: Origin, deadline: float
    ) -> Generation:
        """The context limit does not apply to the repeat of a request that was saved under a higher one."""
        run_function = partial(self._context.worker.run_function, origin.scope)
        try:
            return await run_function(self._parser.parse_completion, body, is_chat, origin, deadline=deadline)
        except ApiError as error:
            if error.code != "context_length_exceeded":
                raise
            compute_digest = partial(compute_completion_digest, body, is_chat)
            saved = await self._find_repeated_request(origin, compute_digest, error)
        return await run_function(self._repeat_parser.parse_repeat, body, is_chat, origin, saved)

    async def _find_repeated_request(
        self, origin: Origin, compute_digest: Callable[[], str], refusal: ApiError
    ) -> StreamRequest:
        """Return the saved request with the same key and body digest, or raise refusal."""
        if origin.idempotency_key is None:
            raise refusal
        result: asyncio.Future[StreamRequest | StreamError | None] = asyncio.Future()
        find_request = self._station.streams.find_request
        self._enter_node(find_request, origin.scope, origin.idempotency_key, result.set_result)
        saved = await asyncio.shield(result)
        if isinstance(saved, StreamError):
            raise ApiError(saved.code, saved.message)
        if saved and saved.has_body(await self._context.worker.run_function(origin.scope, compute_digest)):
            return saved
        raise refusal

    async def _render_next_metrics(self) -> bytes:
        await asyncio.sleep(self._next_metrics_time - time.monotonic())
        self._next_metrics = None
        start_time, start_cpu_time = time.monotonic(), time.thread_time()
        families = self.collect_metrics()
        text = render_text(
            self._shared_metrics.merge_families(families) if self._shared_metrics else families
        )
        self._next_metrics_time = (
            start_time + (time.thread_time() - start_cpu_time) / limits.MAX_METRICS_TIME_SHARE
        )
        return text

    async def _convert_body(self, request: Request, convert: Callable[[bytes], Any]) -> Response:
        client = authenticate_request(request)
        async with self.receive_body(request) as (body, deadline):
            result = await self._context.worker.run_function(
                client, lambda: msgspec.json.encode(convert(body)), deadline=deadline
            )
        return BufferedResponse(self._context, client, result)

    @asynccontextmanager
    async def receive_body(self, request: Request) -> AsyncIterator[tuple[bytes, float]]:
        """Yield the body, and the deadline for the workers that parse it off the event loop."""
        scope = authenticate_request(request)
        with self._context.buffers.reserve_amount(scope, get_max_body_size(request, limits.MAX_BODY_BYTES)):
            body = await read_body(request)
            if self._station.accounts.find_account(scope) is None:
                raise ApiError("invalid_api_key", "The API key was removed; send a configured key.")
            yield body, time.monotonic() + limits.PARSE_QUEUE_TIMEOUT_S


def _parse_responses_body(data: bytes) -> ResponsesRequest:
    return ResponsesRequest(decode_fields(data))


def _is_background(request: StreamRequest) -> bool:
    return decode_options(request).is_background


def get_origin(request: Request) -> Origin:
    return Origin(authenticate_request(request), get_idempotency_key(request))


def _get_endpoint(request: Request) -> Endpoint:
    return next(endpoint for endpoint in ID_PREFIXES if request.url.path.startswith(f"/v1/{endpoint}"))


def _get_stream_id(request: Request) -> str:
    return _parse_stream_id(request.path_params["completion_id"], _get_endpoint(request))


def _parse_stream_id(completion_id: str, endpoint: Endpoint) -> str:
    prefix = ID_PREFIXES[endpoint]
    match = re.fullmatch(prefix + r"([\w-]{1,128})", completion_id, re.ASCII)
    if not match:
        raise ApiError("stream_not_found", f"No stream has this id; ids at this URL start with {prefix!r}.")
    return match[1]
