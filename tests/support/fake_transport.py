"""A transport in virtual time whose stations are played by the test."""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from orbitmesh.bench.clients.transport import ChatRequest, ConnectionListener
from orbitmesh.protocol.streams import Token


@dataclass
class FakeHandle:
    is_cancelled: bool = False

    def cancel(self) -> None:
        self.is_cancelled = True


@dataclass(kw_only=True)
class FakeConnection(FakeHandle):
    time_s: float
    station: int
    listener: ConnectionListener
    request: ChatRequest | None = None
    starting_after: int | None = None

    def send_token(self, sequence_number: int, text: str = " the") -> None:
        self.listener.handle_token("stream", Token(sequence_number, 7, 1, "digest"), text, "fp_fake")


class FakeTransport:
    station_count = 3
    station_hosts = ("",) * station_count

    def __init__(self, serve_connection: Callable[[FakeConnection], None] = lambda _: None) -> None:
        self.connections: list[FakeConnection] = []
        self._serve_connection = serve_connection
        self._now = 0.0
        self._timers: list[Any] = []
        self._numbers = itertools.count()

    def get_time(self) -> float:
        return self._now

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> FakeHandle:
        handle = FakeHandle()
        heapq.heappush(self._timers, (time, next(self._numbers), handle, callback, arguments))
        return handle

    def run_until(self, time: float) -> None:
        while self._timers and self._timers[0][0] <= time:
            self._now, _, handle, callback, arguments = heapq.heappop(self._timers)
            if not handle.is_cancelled:
                callback(*arguments)
        self._now = time

    def create_stream(self, station: int, request: ChatRequest, listener: ConnectionListener) -> FakeHandle:
        return self._add_connection(station=station, listener=listener, request=request)

    def resume_stream(
        self, station: int, stream_id: str, starting_after: int, listener: ConnectionListener, key_index: int
    ) -> FakeHandle:
        return self._add_connection(station=station, listener=listener, starting_after=starting_after)

    def _add_connection(self, **fields: Any) -> FakeConnection:
        connection = FakeConnection(time_s=self._now, **fields)
        self.connections.append(connection)
        self.call_at(self._now, self._serve_connection, connection)
        return connection
