"""The HTTP response to a new or resumed stream."""

import asyncio
from dataclasses import dataclass

from fastapi import Response
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.connection import Connection, EnterNode, StreamOpener
from orbitmesh.api.event_stream import EventStreamWriter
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


class CompletionResponse(Response):
    """Opens the stream, and chooses the status only once the station has admitted or refused it."""

    def __init__(self, context: ResponseContext, open_stream: StreamOpener, is_streaming: bool) -> None:
        super().__init__()
        self._context = context
        self._open_stream = open_stream
        self._is_streaming = is_streaming

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        context = self._context
        connection = Connection(self._open_stream, context.enter_node, context.metrics, context.time_scale)
        watcher = asyncio.create_task(_close_on_disconnect(connection, receive))
        try:
            while not connection.is_closed and not (self._is_streaming and connection.stream):
                await connection.wait_for_change()
            await self._send_result(connection, scope, receive, send)
        finally:
            watcher.cancel()
            connection.close()

    async def _send_result(self, connection: Connection, scope: Scope, receive: Receive, send: Send) -> None:
        context = self._context
        response: Response | None = connection.error.create_response() if connection.error else None
        if connection.stream:
            formatter = CompletionFormatter(*connection.stream, context.model_name, context.nodes)
            if self._is_streaming:
                interval_s = limits.KEEP_ALIVE_INTERVAL_S * min(1.0, context.time_scale)
                await EventStreamWriter(connection, formatter, send, interval_s).write_response()
                return
            if connection.finish:
                # With traces, a long completion is tens of megabytes of JSON.
                deliveries = list(connection.deliveries)
                body = await asyncio.to_thread(formatter.encode_completion, deliveries, *connection.finish)
                response = Response(body, media_type="application/json")
            if response:
                response.headers["X-Stream-Id"] = formatter.completion_id
        if response:
            await response(scope, receive, send)


async def _close_on_disconnect(connection: Connection, receive: Receive) -> None:
    while (await receive())["type"] != "http.disconnect":
        pass
    connection.close()
