"""Passes the client sockets that a station's main process accepts to its workers.

The main process also pings each worker that it needs. A ping starts an idle worker. A worker that leaves
its queue unread is unavailable, and the queued sockets are dispatched again.
"""

import asyncio
import contextlib
import fcntl
import math
import mmap
import select
import socket
import struct
import termios
import time
from collections.abc import Callable

from orbitmesh.station.process_choice import ProcessLoads

PING_INTERVAL_S = 0.25
QUEUE_TIMEOUT_S = 1.0
NEED_TIMEOUT_S = 2.0
"""A worker without a ping for this long closes each socket after its response."""


class SocketChannel:
    """The queue of one worker. Created before the fork, so it outlives both processes."""

    def __init__(self) -> None:
        self.sender, self.receiver = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self._values = memoryview(mmap.mmap(-1, 16)).cast("q")

    @property
    def is_ready(self) -> bool:
        return bool(self._values[0])

    def write_state(self, is_ready: bool, socket_count: int) -> None:
        """Only the worker calls this."""
        self._values[0], self._values[1] = is_ready, socket_count

    def count_sockets(self) -> int:
        """Return those that the worker has open."""
        return self._values[1]

    def count_messages(self) -> int:
        """Each has one byte."""
        return int(struct.unpack("i", fcntl.ioctl(self.receiver, termios.FIONREAD, bytes(4)))[0])

    def send_message(self, *descriptors: int) -> bool:
        """Return False if the queue is full. A message without a descriptor is a ping."""
        try:
            if descriptors:
                socket.send_fds(self.sender, [b"s"], descriptors)
            else:
                self.sender.send(b"p")
        except OSError:
            return False
        return True

    def take_sockets(self) -> list[socket.socket]:
        """Empty the queue."""
        descriptors: list[int] = []
        with contextlib.suppress(BlockingIOError):
            while True:
                descriptors += socket.recv_fds(self.receiver, 1, 1)[1]
        return [socket.socket(fileno=descriptor) for descriptor in descriptors]

    def wait_for_message(self) -> None:
        self.write_state(False, 0)
        poller = select.poll()
        poller.register(self.receiver, select.POLLIN)
        poller.poll()


async def _adopt_socket(
    client_socket: socket.socket, create_protocol: Callable[[], asyncio.Protocol]
) -> None:
    with contextlib.suppress(OSError):
        await asyncio.get_running_loop().connect_accepted_socket(create_protocol, client_socket)


class SocketSharing:
    """The behavior of a server that has only one process."""

    socket_count = 0

    @property
    def keeps_sockets(self) -> bool:
        """Whether a socket may stay open for another request."""
        return True

    def record_socket_count(self, socket_count: int) -> None:
        self.socket_count = socket_count

    def pass_socket(self, descriptor: int) -> bool:
        """Return whether another process has got the new socket."""
        return False

    async def share_sockets(self, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        """Runs beside the server."""


class SocketDispatcher(SocketSharing):
    def __init__(self, station: int, channels: dict[int, SocketChannel], limit: int) -> None:
        """channels is by worker, and limit is service.connections_per_process."""
        self._station = station
        self._channels = channels
        self._limit = limit
        self._send_times: dict[int, float] = {}
        """By worker, the time of the first message since its queue was last seen empty."""
        self._loads = self._measure_loads()

    @property
    def keeps_sockets(self) -> bool:
        return not self._loads.is_main_process_overloaded

    def pass_socket(self, descriptor: int) -> bool:
        self._loads = self._measure_loads()
        process = self._loads.choose_process([key for key, item in self._channels.items() if item.is_ready])
        return process != self._station and self._send_message(process, descriptor)

    async def share_sockets(self, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        while True:
            await asyncio.sleep(PING_INTERVAL_S)
            self._loads = self._measure_loads()
            for worker in self._loads.needed_workers:
                if worker not in self._send_times:
                    self._send_message(worker)
            for worker in list(filter(self._is_unavailable, self._send_times)):
                client_sockets = self._channels[worker].take_sockets()
                self._send_message(worker)
                for client_socket in client_sockets:
                    await _adopt_socket(client_socket, create_protocol)

    def _is_unavailable(self, worker: int) -> bool:
        return time.monotonic() >= self._send_times.get(worker, math.inf) + QUEUE_TIMEOUT_S

    def _send_message(self, worker: int, *descriptors: int) -> bool:
        self._send_times.setdefault(worker, time.monotonic())
        return self._channels[worker].send_message(*descriptors)

    def _measure_loads(self) -> ProcessLoads:
        counts = {self._station: self.socket_count}
        for worker, channel in self._channels.items():
            queued_count = channel.count_messages() if worker in self._send_times else 0
            if not queued_count:
                self._send_times.pop(worker, None)
            if not self._is_unavailable(worker):
                counts[worker] = channel.count_sockets() + queued_count
        return ProcessLoads(self._station, counts, self._limit)


class SocketReceiver(SocketSharing):
    """Holds the first sockets until set_ready, so that a starting worker refuses no request."""

    def __init__(self, channel: SocketChannel) -> None:
        self._channel = channel
        self._waiting_sockets: asyncio.Queue[socket.socket] = asyncio.Queue()
        self._is_ready = asyncio.Event()
        self._message_time = time.monotonic()

    @property
    def keeps_sockets(self) -> bool:
        return time.monotonic() < self._message_time + NEED_TIMEOUT_S

    @property
    def is_in_use(self) -> bool:
        return self.keeps_sockets or self._channel.count_sockets() > 0

    def set_ready(self) -> None:
        self._is_ready.set()
        self._write_state()

    def record_socket_count(self, socket_count: int) -> None:
        super().record_socket_count(socket_count)
        self._write_state()

    async def share_sockets(self, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        loop = asyncio.get_running_loop()
        loop.add_reader(self._channel.receiver, self._receive_messages)
        try:
            await self._is_ready.wait()
            while True:
                await _adopt_socket(await self._waiting_sockets.get(), create_protocol)
        finally:
            loop.remove_reader(self._channel.receiver)

    def _receive_messages(self) -> None:
        self._message_time = time.monotonic()
        for client_socket in self._channel.take_sockets():
            self._waiting_sockets.put_nowait(client_socket)
        self._write_state()

    def _write_state(self) -> None:
        self._channel.write_state(self._is_ready.is_set(), self.socket_count + self._waiting_sockets.qsize())
