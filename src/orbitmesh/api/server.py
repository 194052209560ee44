"""The HTTP server of a station, with the limits that apply below the application."""

import asyncio
import socket
from collections.abc import Sequence

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from orbitmesh.api import limits
from orbitmesh.api.app import create_app
from orbitmesh.api.connection import EnterNode
from orbitmesh.api.embedded_server import serve_app
from orbitmesh.api.station_interface import StationInterface


class LimitedHttpProtocol(HttpToolsProtocol):
    """Adds what uvicorn lacks: limits on sockets and header size, and read and write timeouts."""

    _read_timer: asyncio.TimerHandle | None = None
    _write_timer: asyncio.TimerHandle | None = None
    _is_reading_body = False
    _header_byte_count = 0

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        # asyncio sets this itself only if the listening socket was created with an explicit protocol.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._start_read_timer()
        if len(self.connections) > limits.MAX_SOCKET_COUNT:
            transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        _cancel_timer(self._read_timer)
        _cancel_timer(self._write_timer)

    def data_received(self, data: bytes | memoryview) -> None:
        if self._read_timer is None:
            self._start_read_timer()
        if not self._is_reading_body:
            self._header_byte_count += len(data)
        super().data_received(data)
        if self._header_byte_count > limits.MAX_HEADER_BYTES:
            self.send_400_response(f"The headers exceed the limit of {limits.MAX_HEADER_BYTES} bytes.")

    def on_headers_complete(self) -> None:
        self._is_reading_body = True
        self._header_byte_count = 0
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self._is_reading_body = False
        _cancel_timer(self._read_timer)
        self._read_timer = None
        super().on_message_complete()

    def pause_writing(self) -> None:
        super().pause_writing()
        self._write_timer = self.loop.call_later(limits.WRITE_TIMEOUT_S, self.transport.abort)

    def resume_writing(self) -> None:
        super().resume_writing()
        _cancel_timer(self._write_timer)

    def _start_read_timer(self) -> None:
        self._read_timer = self.loop.call_later(limits.REQUEST_TIMEOUT_S, self.transport.abort)


def _cancel_timer(timer: asyncio.TimerHandle | None) -> None:
    if timer is not None:
        timer.cancel()


async def serve_api(
    station: StationInterface,
    listening_socket: socket.socket,
    api_keys: Sequence[str],
    enter_node: EnterNode,
    time_scale: float,
) -> None:
    """Serve until canceled."""
    await serve_app(
        create_app(station, api_keys, enter_node, time_scale),
        listening_socket,
        http=LimitedHttpProtocol,
        server_header=False,
        timeout_keep_alive=limits.IDLE_TIMEOUT_S,
    )
