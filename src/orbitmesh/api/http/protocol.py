"""One client socket. Adds what uvicorn lacks: fair scheduling, eviction, and read and write timeouts."""

import asyncio
import contextlib
import fcntl
import math
import socket
import struct
import termios
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator
from typing import Any
from urllib.parse import urlsplit

import h11
from uvicorn.protocols.http.h11_impl import H11Protocol, RequestResponseCycle

from orbitmesh.api import limits
from orbitmesh.api.http.authentication import Authenticator
from orbitmesh.api.http.fair_sharing import LoopScheduler
from orbitmesh.api.http.socket_sharing import SocketSharing

NEW_CLIENT = "new"
"""The client of a socket before its first request."""
READ_BYTES = 8192
"""Bounds the time for parsing one read."""
WRITE_CHECK_COUNT = 20
"""A blocked write is checked for progress this many times per timeout."""
_TCP_INFO_LAST_DATA_RECV = struct.Struct("52xI")
"""tcpi_last_data_recv in Linux's struct tcp_info: the milliseconds since the host last received data."""


class SocketTable:
    """At the limit, a new socket replaces the longest idle one of the client that has the most.

    A socket is idle unless it carries a request that counts toward its client's share.
    """

    def __init__(self, sharing: SocketSharing) -> None:
        self.sharing = sharing
        self._idle_sockets: defaultdict[str, OrderedDict[asyncio.Transport, None]] = defaultdict(OrderedDict)
        self._clients: dict[asyncio.Transport, str] = {}

    def add_socket(self, transport: asyncio.Transport) -> None:
        self.update_socket(transport, NEW_CLIENT, is_idle=True)
        if len(self._clients) > limits.get_max_socket_count():
            idle_sockets = max(self._idle_sockets.values(), key=len)
            evicted = next(iter(idle_sockets))
            self.remove_socket(evicted)
            evicted.abort()
        self.sharing.record_socket_count(len(self._clients))

    def update_socket(self, transport: asyncio.Transport, client: str, is_idle: bool) -> None:
        self._remove_idle_socket(transport)
        self._clients[transport] = client
        if is_idle:
            self._idle_sockets[client][transport] = None

    def remove_socket(self, transport: asyncio.Transport) -> None:
        self._remove_idle_socket(transport)
        self._clients.pop(transport, None)
        self.sharing.record_socket_count(len(self._clients))

    def _remove_idle_socket(self, transport: asyncio.Transport) -> None:
        if transport in self._clients:
            self._idle_sockets[self._clients[transport]].pop(transport, None)


class LimitedHttpProtocol(H11Protocol, asyncio.BufferedProtocol):
    def __init__(
        self, authenticator: Authenticator, scheduler: LoopScheduler, sockets: SocketTable, **options: Any
    ) -> None:
        super().__init__(**options)
        self._authenticator = authenticator
        self._scheduler = scheduler
        self._sockets = sockets
        self._client = NEW_CLIENT
        self._is_chunked = True
        self._is_draining = False
        self._unsent_bytes = math.inf
        self._write_progress_time = 0.0
        self._response_end_time = -math.inf
        self._is_scheduled = False
        self._should_resume_reading = False
        self._read_timeout_s: float | None = None
        self._read_timer: asyncio.TimerHandle | None = None
        self._write_timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        if self._sockets.sharing.pass_socket(transport.get_extra_info("socket").fileno()):
            transport.abort()  # This closes only this process's descriptor, from which nothing was read.
            return
        # asyncio sets this itself only if the listening socket was created with an explicit protocol.
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._set_read_timeout(limits.REQUEST_TIMEOUT_S)
        self._sockets.add_socket(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._sockets.remove_socket(self.transport)
        _cancel_timer(self._read_timer)
        _cancel_timer(self._write_timer)
        self.cycle = None  # type: ignore[assignment]  # It refers to this object.

    def get_buffer(self, sizehint: int) -> bytearray:
        self._buffer = bytearray(READ_BYTES)
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        if self._is_scheduled:
            self._should_resume_reading = True
            self.flow.pause_reading()
        self.data_received(bytes(self._buffer[:nbytes]))

    def handle_events(self) -> None:
        """Defer the parsing of received bytes, and so the start of a request, to the client's turn."""
        if not self._is_scheduled:
            self._is_scheduled = True
            self._scheduler.schedule_callback(self._client, self._parse_input)

    async def write_body(self, data: bytes) -> None:
        """Send part of a response without Content-Length, at a fraction of the cost of ASGI and h11."""
        if self.flow.write_paused:
            await self.flow.drain()
        if not self.transport.is_closing():
            self.transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._is_chunked else data)

    @contextlib.asynccontextmanager
    async def hold_socket(self) -> AsyncIterator[None]:
        """Prevent eviction during a response, and exit only once the kernel has its last byte."""
        if not self.transport.is_closing():
            self._sockets.update_socket(self.transport, self._client, is_idle=False)
        yield
        await self.flow.drain()

    def on_response_complete(self) -> None:
        """A socket is not idle, and an HTTP/1.0 stream not whole, until the kernel has every byte."""
        if self.transport.get_write_buffer_size():
            self._is_draining = True
            self.transport.set_write_buffer_limits(0)  # The write timeout applies until resume_writing.
            return
        self._response_end_time = self.loop.time()
        if not self._is_chunked:
            set_reset_on_close(self.transport, False)
        super().on_response_complete()
        self._sockets.update_socket(self.transport, self._client, is_idle=True)

    def send_400_response(self, msg: str) -> None:
        with contextlib.suppress(h11.LocalProtocolError):  # A response has already begun.
            super().send_400_response(msg)
        self.transport.close()
        if self.cycle:
            self.cycle.disconnected = True

    def pause_writing(self) -> None:
        super().pause_writing()
        self._unsent_bytes = math.inf
        self._check_write_progress()

    def resume_writing(self) -> None:
        super().resume_writing()
        _cancel_timer(self._write_timer)
        if self._is_draining:
            self._is_draining = False
            self.transport.set_write_buffer_limits()
            if self.cycle.response_complete:  # Otherwise a pipelined request has begun.
                self.on_response_complete()

    def measure_blocked_time(self) -> float:
        """Return for how long a write has been blocked while the client has received nothing."""
        if not (self.flow.write_paused and self.transport.get_write_buffer_size()):
            return 0.0
        unsent_bytes = count_unsent_bytes(self.transport)
        if unsent_bytes < self._unsent_bytes:
            self._write_progress_time = self.loop.time()
        self._unsent_bytes = unsent_bytes
        return self.loop.time() - self._write_progress_time

    def measure_request_age(self) -> float:
        """Return the time since the request's last byte reached the host, which a late process reads later.

        A pipelined request's age starts at the end of the response before it.
        """
        if self.transport.is_closing():
            return 0.0
        info = self.transport.get_extra_info("socket").getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_LAST_DATA_RECV.size
        )
        age_s: float = _TCP_INFO_LAST_DATA_RECV.unpack(info)[0] / 1000
        return min(age_s, self.loop.time() - self._response_end_time)

    def restart_read_timeout(self) -> None:
        timeout_s, self._read_timeout_s = self._read_timeout_s, None
        if not self.transport.is_closing():
            self._set_read_timeout(timeout_s)

    def _check_write_progress(self) -> None:
        if self.measure_blocked_time() >= limits.WRITE_TIMEOUT_S:
            set_reset_on_close(self.transport, True)
            self.transport.abort()
        else:
            delay_s = limits.WRITE_TIMEOUT_S / WRITE_CHECK_COUNT
            self._write_timer = self.loop.call_later(delay_s, self._check_write_progress)

    def _parse_input(self) -> None:
        self._is_scheduled = False
        if self.transport.is_closing():
            return
        if self._should_resume_reading:
            self._should_resume_reading = False
            self.flow.resume_reading()
        previous_cycle = self.cycle
        super().handle_events()
        if self.cycle is not previous_cycle:
            self._begin_request(self.cycle)
        if self.conn.their_state is h11.IDLE and not self.conn.trailing_data[0]:
            self._set_read_timeout(limits.IDLE_TIMEOUT_S)
        elif self.conn.their_state in (h11.IDLE, h11.SEND_BODY):
            self._set_read_timeout(limits.REQUEST_TIMEOUT_S)
        else:
            self._set_read_timeout(None)

    def _begin_request(self, cycle: RequestResponseCycle) -> None:
        """Runs before the application sees the request."""
        scope, headers = cycle.scope, dict(self.headers)
        if scope["path"].startswith(("http://", "https://")):  # The absolute form of RFC 9112, section 3.2.2.
            with contextlib.suppress(ValueError):
                scope["path"] = urlsplit(scope["path"]).path
        scope["path"] = scope["path"].rstrip("/") or "/"
        if b"transfer-encoding" in headers and b"content-length" in headers:
            cycle.keep_alive = False  # A proxy may disagree about the end of the body (section 6.1).
        if not self._sockets.sharing.keeps_sockets:
            cycle.keep_alive = False  # The client's next socket then goes to another process.
        self._is_chunked = scope["http_version"] >= "1.1"
        if not self._is_chunked:
            set_reset_on_close(self.transport, True)
        self._client = self._authenticator.identify_client(scope["path"], headers.get(b"authorization", b""))
        scope["state"].update(
            client=self._client,
            hold_socket=self.hold_socket,
            write_body=self.write_body,
            measure_blocked_time=self.measure_blocked_time,
            measure_request_age=self.measure_request_age,
            restart_read_timeout=self.restart_read_timeout,
        )
        self._sockets.update_socket(self.transport, self._client, is_idle=True)

    def _set_read_timeout(self, timeout_s: float | None) -> None:
        """Setting the same value again does not restart the timer."""
        if timeout_s != self._read_timeout_s:
            self._read_timeout_s = timeout_s
            _cancel_timer(self._read_timer)
            if timeout_s is not None:
                self._read_timer = self.loop.call_later(timeout_s, self.transport.abort)


def count_unsent_bytes(transport: asyncio.WriteTransport) -> int:
    """Include the kernel's buffer, which can hold megabytes, and accepts more only once a third is free."""
    queue = fcntl.ioctl(transport.get_extra_info("socket"), termios.TIOCOUTQ, bytes(4))
    return transport.get_write_buffer_size() + int(struct.unpack("i", queue)[0])


def set_reset_on_close(transport: asyncio.BaseTransport, is_enabled: bool) -> None:
    """HTTP/1.0 has no chunks, so only a reset tells a cut stream from a complete one."""
    linger = struct.pack("ii", is_enabled, 0)
    transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


def _cancel_timer(timer: asyncio.TimerHandle | None) -> None:
    if timer is not None:
        timer.cancel()
