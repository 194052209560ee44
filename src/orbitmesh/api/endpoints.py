"""The request handlers of a station."""

import asyncio
import re
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

import msgspec
from fastapi import Request, Response
from fastapi.responses import JSONResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from orbitmesh.api import limits
from orbitmesh.api.authentication import ANONYMOUS_CLIENT, authenticate_request
from orbitmesh.api.bodies import get_max_body_size, read_body
from orbitmesh.api.connection import EnterNode
from orbitmesh.api.errors import ApiError
from orbitmesh.api.fair_sharing import FairPool, FairWorker, LoopScheduler
from orbitmesh.api.formatting import get_id_prefix
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.parsing import RequestParser
from orbitmesh.api.responses import BufferedResponse, CompletionResponse, ResponseContext
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.streams import StreamError

Result = TypeVar("Result")


class Endpoints:
    def __init__(
        self, station: StationInterface, scheduler: LoopScheduler, enter_node: EnterNode, time_scale: float
    ) -> None:
        context = station.context
        context_limit = min(context.scenario.service.context_limit, context.model.max_position_count)
        self.metrics = StationMetrics(context.model.name)
        self._station = station
        self._enter_node = enter_node
        self._parser = RequestParser(station.tokenizer, context_limit, context.model.shape.vocabulary_size)
        self._next_metrics: asyncio.Task[bytes] | None = None
        self._next_metrics_time = 0.0
        self._context = ResponseContext(
            enter_node,
            self.metrics,
            context.model.name,
            context.nodes,
            time_scale,
            scheduler,
            FairWorker(),
            FairPool(limits.MAX_BUFFERED_BYTES, "buffered bytes"),
        )
        self._model = {
            "id": context.model.name,
            "object": "model",
            "created": int(time.time()),
            "owned_by": "orbitmesh",
            "max_model_len": context_limit,
        }

    async def create_completion(self, request: Request) -> Response:
        scope = authenticate_request(request)
        stream_request, is_streaming = await self._parse_body(
            request,
            self._parser.parse_generation,
            _is_chat(request),
            scope,
            request.headers.get("idempotency-key"),
        )
        open_stream = partial(self._station.streams.create_stream, stream_request)
        return CompletionResponse(self._context, scope, open_stream, is_streaming)

    async def resume_completion(
        self, request: Request, stream: bool = False, starting_after: int = -1
    ) -> Response:
        scope = authenticate_request(request)
        if starting_after < -1:
            message = (
                f"starting_after={starting_after} is invalid; send a sequence_number, or -1 for all tokens."
            )
            raise ApiError("invalid_position", message, "starting_after")
        open_stream = partial(
            self._station.streams.resume_stream, _get_stream_id(request), scope, starting_after
        )
        return CompletionResponse(self._context, scope, open_stream, stream)

    async def delete_completion(self, request: Request) -> Response:
        scope = authenticate_request(request)
        result: asyncio.Future[StreamError | None] = asyncio.get_running_loop().create_future()
        self._enter_node(
            self._station.streams.delete_stream, _get_stream_id(request), scope, result.set_result
        )
        if error := await asyncio.shield(result):
            raise ApiError(error.code, error.message)
        object_type = "chat.completion.deleted" if _is_chat(request) else "text_completion.deleted"
        return JSONResponse(
            {"id": request.path_params["completion_id"], "object": object_type, "deleted": True}
        )

    async def list_models(self, request: Request) -> Response:
        authenticate_request(request)
        return JSONResponse({"object": "list", "data": [self._model]})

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

    async def _render_next_metrics(self) -> bytes:
        await asyncio.sleep(self._next_metrics_time - time.monotonic())
        self._next_metrics = None
        start_time, start_cpu_time = time.monotonic(), time.thread_time()
        status = self._enter_node(self._station.get_status)
        is_ready = self._enter_node(self._station.find_unavailable_reason) is None
        text = self.metrics.render_text({**status, "is_ready": is_ready})
        self._next_metrics_time = (
            start_time + (time.thread_time() - start_cpu_time) / limits.MAX_METRICS_TIME_SHARE
        )
        return text

    async def _convert_body(self, request: Request, convert: Callable[[bytes], Any]) -> Response:
        body = await self._parse_body(request, lambda data: msgspec.json.encode(convert(data)))
        return BufferedResponse(self._context, authenticate_request(request), body)

    async def _parse_body(self, request: Request, parse: Callable[..., Result], *arguments: Any) -> Result:
        """Run parse off the event loop, so that tokenizing a large prompt delays no stream."""
        client = authenticate_request(request)
        with self._context.buffers.reserve_amount(client, get_max_body_size(request)):
            return await self._context.worker.run_function(
                client, parse, await read_body(request), *arguments
            )


def _is_chat(request: Request) -> bool:
    return request.url.path.startswith("/v1/chat/")


def _get_stream_id(request: Request) -> str:
    prefix = get_id_prefix(_is_chat(request))
    match = re.fullmatch(prefix + r"([\w-]{1,128})", request.path_params["completion_id"], re.ASCII)
    if not match:
        raise ApiError("stream_not_found", f"No stream has this id; ids at this URL start with {prefix!r}.")
    return match[1]
