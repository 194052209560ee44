"""The HTTP responses whose size or duration depends on the request."""

import asyncio
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

from fastapi import Response
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.connection import Connection, EnterNode, StreamOpener
from orbitmesh.api.errors import ApiError
from orbitmesh.api.event_stream import EventStreamWriter
from orbitmesh.api.fair_sharing import FairPool, FairWorker, LoopScheduler
from orbitmesh.api.formatting import CompletionFormatter
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.scenario.nodes import NodeDirectory


@dataclass(frozen=True)
class ResponseContext:
    enter_node: EnterNode
    metrics: StationMetrics
    model_name: str
    nodes: NodeDirectory
    time_scale: float
    scheduler: LoopScheduler
    worker: FairWorker
    buffers: FairPool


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


class CompletionResponse(Response):
    """Opens the stream, and chooses the status only once the station has admitted or refused it."""

    def __init__(
        self, context: ResponseContext, client: str, open_stream: StreamOpener, is_streaming: bool
    ) -> None:
        super().__init__()
        self._context = context
        self._client = client
        self._open_stream = open_stream
        self._is_streaming = is_streaming

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        context = self._context
        connection = Connection(self._open_stream, context.enter_node, context.metrics, context.time_scale)
        watcher = asyncio.create_task(_close_on_disconnect(connection, receive))
        try:
            with ExitStack() as reservations:
                await self._wait_for_status(connection, reservations)
                response = await self._send_events_or_create_response(connection, scope, send)
            connection.close()  # Frees the tokens before a slow client reads the body.
            if response:
                await response(scope, receive, send)
        finally:
            watcher.cancel()
            connection.close()

    async def _wait_for_status(self, connection: Connection, reservations: ExitStack) -> None:
        """Count replayed tokens against the client's share: all for a JSON body, and one page for events."""
        reserved_bytes = 0
        while True:
            if connection.is_between_pages and not self._is_streaming:
                await self._encode_page_traces(connection)
            try:
                if byte_count := connection.replayed_bytes - reserved_bytes:
                    reservations.enter_context(self._context.buffers.reserve_amount(self._client, byte_count))
                    reserved_bytes += byte_count
            except ApiError as error:
                connection.close()
                connection.stream, connection.error = None, error
                self._context.metrics.count_error(error.code)
            if connection.is_closed or (self._is_streaming and connection.stream):
                return
            await connection.wait_for_change()

    async def _encode_page_traces(self, connection: Connection) -> None:
        """Reduce the memory of a replay to about that of its body, which counts against the same share."""
        assert connection.stream is not None
        context = self._context
        if connection.stream[1].return_trace:
            formatter = CompletionFormatter(*connection.stream, context.model_name, context.nodes)
            page = list(connection.deliveries)[len(connection.encoded_traces) :]
            traces = await context.worker.run_function(self._client, formatter.encode_traces, page)
            if not connection.is_closed:
                connection.replace_traces(traces)

    async def _send_events_or_create_response(
        self, connection: Connection, scope: Scope, send: Send
    ) -> Response | None:
        context = self._context
        response: Response | None = connection.error.create_response() if connection.error else None
        if connection.stream:
            formatter = CompletionFormatter(*connection.stream, context.model_name, context.nodes)
            if self._is_streaming:
                interval_s = limits.KEEP_ALIVE_INTERVAL_S * min(1.0, context.time_scale)
                wait_for_turn = partial(context.scheduler.wait_for_turn, self._client)
                write_body = scope["state"]["write_body"]
                writer = EventStreamWriter(connection, formatter, send, write_body, wait_for_turn, interval_s)
                await writer.write_response()
                return None
            if connection.finish:
                # With traces, a long completion is tens of megabytes of JSON.
                deliveries = list(connection.deliveries)
                body = await context.worker.run_function(
                    self._client,
                    formatter.encode_completion,
                    deliveries,
                    connection.encoded_traces,
                    *connection.finish,
                )
                response = BufferedResponse(context, self._client, body)
            if response:
                response.headers["X-Stream-Id"] = formatter.completion_id
        return response


async def _close_on_disconnect(connection: Connection, receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass
    connection.close()
