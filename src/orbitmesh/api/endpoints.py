"""The request handlers of a station."""

import asyncio
import re
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from fastapi import Request, Response
from fastapi.responses import JSONResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from orbitmesh.api.authentication import Authenticator
from orbitmesh.api.bodies import read_body
from orbitmesh.api.connection import EnterNode
from orbitmesh.api.errors import ApiError
from orbitmesh.api.formatting import get_id_prefix
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.parsing import RequestParser
from orbitmesh.api.responses import CompletionResponse, ResponseContext
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.streams import StreamError

Result = TypeVar("Result")


class Endpoints:
    def __init__(
        self, station: StationInterface, api_keys: Sequence[str], enter_node: EnterNode, time_scale: float
    ) -> None:
        context = station.context
        context_limit = min(context.scenario.service.context_limit, context.model.max_position_count)
        self.metrics = StationMetrics(context.model.name)
        self._station = station
        self._enter_node = enter_node
        self._authenticate_request = Authenticator(api_keys).authenticate_request
        self._parser = RequestParser(station.tokenizer, context_limit, context.model.shape.vocabulary_size)
        self._parser_thread = ThreadPoolExecutor(max_workers=1, thread_name_prefix="parser")
        self._context = ResponseContext(
            enter_node, self.metrics, context.model.name, context.nodes, time_scale
        )
        self._model = {
            "id": context.model.name,
            "object": "model",
            "created": int(time.time()),
            "owned_by": "orbitmesh",
            "max_model_len": context_limit,
        }

    async def create_completion(self, request: Request) -> Response:
        scope = self._authenticate_request(request)
        stream_request, is_streaming = await self._parse_body(
            request,
            self._parser.parse_generation,
            _is_chat(request),
            scope,
            request.headers.get("idempotency-key"),
        )
        open_stream = partial(self._station.streams.create_stream, stream_request)
        return CompletionResponse(self._context, open_stream, is_streaming)

    async def resume_completion(
        self, request: Request, stream: bool = False, starting_after: int = -1
    ) -> Response:
        scope = self._authenticate_request(request)
        if starting_after < -1:
            message = (
                f"starting_after={starting_after} is invalid; send a sequence_number, or -1 for all tokens."
            )
            raise ApiError("invalid_position", message, "starting_after")
        open_stream = partial(
            self._station.streams.resume_stream, _get_stream_id(request), scope, starting_after
        )
        return CompletionResponse(self._context, open_stream, stream)

    async def delete_completion(self, request: Request) -> Response:
        scope = self._authenticate_request(request)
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
        self._authenticate_request(request)
        return JSONResponse({"object": "list", "data": [self._model]})

    async def tokenize_prompt(self, request: Request) -> Response:
        self._authenticate_request(request)
        return JSONResponse(await self._parse_body(request, self._parser.tokenize_body))

    async def detokenize_tokens(self, request: Request) -> Response:
        self._authenticate_request(request)
        return JSONResponse(await self._parse_body(request, self._parser.detokenize_body))

    async def check_health(self) -> Response:
        if self._enter_node(self._station.can_serve):
            return JSONResponse({"status": "ok"})
        message = "This station lacks the store, a plan or a satellite link; retry or use another station."
        return ApiError("not_ready", message).create_response()

    async def render_metrics(self) -> Response:
        text = self.metrics.render_text(self._enter_node(self._station.get_status))
        return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def _parse_body(self, request: Request, parse: Callable[..., Result], *arguments: Any) -> Result:
        """Run parse off the event loop, so that tokenizing a large prompt delays no stream."""
        body = await read_body(request)
        return await asyncio.get_running_loop().run_in_executor(self._parser_thread, parse, body, *arguments)


def _is_chat(request: Request) -> bool:
    return request.url.path.startswith("/v1/chat/")


def _get_stream_id(request: Request) -> str:
    prefix = get_id_prefix(_is_chat(request))
    match = re.fullmatch(prefix + r"([\w-]{1,128})", request.path_params["completion_id"], re.ASCII)
    if not match:
        raise ApiError("stream_not_found", f"No stream has this id; ids at this URL start with {prefix!r}.")
    return match[1]
