"""The HTTP responses whose size or duration depends on the request."""

import asyncio
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, Self

import msgspec
from fastapi import Response
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.background import BackgroundStreams
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.connection import Connection, EnterNode, StreamOpener
from orbitmesh.api.http.event_stream import EventStreamWriter
from orbitmesh.api.http.fair_sharing import FairPool, FairWorker, LoopScheduler
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.openai.completion_formatter import CompletionFormatter
from orbitmesh.api.openai.formatting import Formatter, ServedModel, decode_options, encode_traces
from orbitmesh.api.openai.responses_formatter import ResponsesFormatter
from orbitmesh.protocol.http_codes import RESULT_EVENTS_HEADER


@dataclass(frozen=True)
class ResponseContext:
    enter_node: EnterNode
    metrics: StationMetrics
    get_model: Callable[[str], ServedModel]
    """Takes StreamRequest.model."""
    time_scale: float
    scheduler: LoopScheduler
    worker: FairWorker
    buffers: FairPool
    background: BackgroundStreams

    @property
    def keep_alive_interval_s(self) -> float:
        return limits.KEEP_ALIVE_INTERVAL_S * min(1.0, self.time_scale)


class BufferedResponse(Response):
    """A JSON body that counts against its client's share of memory until the socket has accepted it."""

    def __init__(self, context: ResponseContext, client: str, body: bytes) -> None:
        super().__init__(body, media_type="application/json")
        self._context = context
        self._client = client

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            with self._context.buffers.reserve_amount(self._client, len(self.body)):
                await send({"type": "http.response.start", "status": 200, "headers": self.raw_headers})
                await send({"type": "http.response.body", "body": self.body, "more_body": True})
                await send({"type": "http.response.body"})  # Blocks while the write buffer is full.
        except ApiError as error:
            self._context.metrics.count_error(error.code)
            response = error.create_response()
            if stream_id := self.headers.get("X-Stream-Id"):
                response.headers["X-Stream-Id"] = stream_id
            await response(scope, receive, send)


class StreamReader:
    """A connection whose replayed tokens count against its client's share of memory until the block exits."""

    def __init__(
        self,
        context: ResponseContext,
        client: str,
        open_stream: StreamOpener,
        open_from_start: StreamOpener | None = None,
        request_age_s: float = 0.0,
    ) -> None:
        self._context = context
        self._client = client
        self._reservations = ExitStack()
        self.connection = Connection(
            open_stream,
            context.enter_node,
            context.metrics,
            context.time_scale,
            open_from_start,
            request_age_s,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._reservations.close()
        self.connection.close()

    @cached_property
    def is_background(self) -> bool:
        assert self.connection.stream is not None
        return decode_options(self.connection.stream[1]).is_background

    async def wait_for_status(self, is_streaming: bool, waits_for_new_tokens: bool = True) -> None:
        """Wait for the start of a stream of events, which reserves one page, and otherwise for the end."""
        connection, reserved_bytes = self.connection, 0
        while True:
            if connection.is_between_pages and not is_streaming:
                await self._encode_page_traces()
            try:
                if byte_count := connection.replayed_bytes - reserved_bytes:
                    reservation = self._context.buffers.reserve_amount(self._client, byte_count)
                    self._reservations.enter_context(reservation)
                    reserved_bytes += byte_count
            except ApiError as error:
                connection.close()
                connection.stream, connection.error = None, error
                self._context.metrics.count_error(error.code)
            if connection.is_closed or (is_streaming and connection.stream):
                return
            if connection.is_live and (self.is_background or not waits_for_new_tokens):
                return
            await connection.wait_for_change()

    def create_formatter(self, starting_after: int = -1) -> Formatter:
        assert self.connection.stream is not None
        stream_id, request = self.connection.stream
        options = decode_options(request)
        formatter_type = CompletionFormatter if options.response_fields is None else ResponsesFormatter
        return formatter_type(
            stream_id, request, options, self._context.get_model(request.model), starting_after
        )

    async def create_result(self) -> dict[str, Any]:
        """Return the body of a stream that has finished, or raise the connection's error."""
        connection = self.connection
        if connection.error:
            raise connection.error
        # With traces, a long completion is tens of megabytes of JSON.
        return await self._context.worker.run_function(
            self._client,
            self.create_formatter().create_result,
            list(connection.deliveries),
            connection.encoded_traces,
            connection.finish,
        )

    async def _encode_page_traces(self) -> None:
        """Reduce the memory of a replay to about that of its body, which counts against the same share."""
        connection, context = self.connection, self._context
        assert connection.stream is not None
        if connection.stream[1].return_trace:
            page = list(connection.deliveries)[len(connection.encoded_traces) :]
            traces = await context.worker.run_function(self._client, encode_traces, page)
            if not connection.is_closed:
                connection.replace_traces(traces)


class CompletionResponse(Response):
    """Opens the stream, and chooses the status only once the station has admitted or refused it."""

    def __init__(
        self,
        context: ResponseContext,
        client: str,
        open_stream: StreamOpener,
        is_streaming: bool,
        starting_after: int = -1,
        open_from_start: StreamOpener | None = None,
        background_slot: ExitStack | None = None,
    ) -> None:
        """background_slot is reserved before the stream exists, so that a refusal saves nothing."""
        super().__init__()
        self._background_slot = background_slot
        self._context = context
        self._client = client
        self._create_reader = partial(StreamReader, context, client, open_stream, open_from_start)
        self._is_streaming = is_streaming
        self._starting_after = starting_after
        self._connection: Connection | None = None

    def count_tokens(self) -> int:
        return self._connection.token_count if self._connection else 0

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request_age_s = scope["state"]["measure_request_age"]()
        # The block frees the tokens before a slow client reads the body.
        with self._background_slot or ExitStack(), self._create_reader(request_age_s) as reader:
            self._connection = reader.connection
            watcher = asyncio.create_task(_close_on_disconnect(reader.connection, receive))
            try:
                await reader.wait_for_status(self._is_streaming)
                response = await self._send_events_or_create_response(reader, scope, send)
            except ApiError as error:
                self._context.metrics.count_error(error.code)
                response = error.create_response()
            finally:
                watcher.cancel()
        if response:
            await response(scope, receive, send)

    async def _send_events_or_create_response(
        self, reader: StreamReader, scope: Scope, send: Send
    ) -> Response | None:
        context, connection = self._context, reader.connection
        response: Response | None = connection.error.create_response() if connection.error else None
        if not connection.stream:
            return response
        formatter = reader.create_formatter(self._starting_after)
        is_unfinished = connection.error.is_temporary if connection.error else not connection.finish
        if is_unfinished and isinstance(formatter, ResponsesFormatter) and reader.is_background:
            if scope["method"] == "GET" and not self._is_streaming:
                await context.background.handle_poll(
                    connection.stream[0], self._client, connection.token_count
                )
            else:
                await context.background.keep_generating(
                    connection.stream[0], self._client, self._background_slot
                )
            if not self._is_streaming:
                body = msgspec.json.encode(formatter.create_pending_result())
                response = BufferedResponse(context, self._client, body)
                response.headers["X-Stream-Id"] = formatter.completion_id
                return response
        if self._is_streaming:
            writer = EventStreamWriter(
                connection,
                formatter,
                send,
                scope["state"]["write_body"],
                scope["state"]["measure_blocked_time"],
                partial(context.scheduler.wait_for_turn, self._client),
                partial(context.worker.run_function, self._client),
                context.keep_alive_interval_s,
                (RESULT_EVENTS_HEADER.lower().encode(), b"true") in scope["headers"],
            )
            if await writer.skip_received_events():
                await writer.write_response()
                if formatter.error:
                    context.metrics.count_error(formatter.error.code)
                return None
            response = (connection.error or self._create_position_error()).create_response()
        elif connection.finish:
            try:
                result = await reader.create_result()
                body = await context.worker.run_function(self._client, msgspec.json.encode, result)
                response = BufferedResponse(context, self._client, body)
            except ApiError as error:
                context.metrics.count_error(error.code)
                response = error.create_response()
        if response:
            response.headers["X-Stream-Id"] = formatter.completion_id
        return response

    def _create_position_error(self) -> ApiError:
        self._context.metrics.count_error("invalid_position")
        message = (
            f"starting_after is {self._starting_after}, which is not a saved event; send the "
            "sequence_number of a received event, or -1 for all events."
        )
        return ApiError("invalid_position", message, "starting_after")


async def wait_for_disconnect(receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass


async def _close_on_disconnect(connection: Connection, receive: Receive) -> None:
    await wait_for_disconnect(receive)
    connection.close()
