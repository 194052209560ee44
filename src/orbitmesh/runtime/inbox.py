"""The queue through which the processes of one host send datagrams to a node, and its wake-up timer.

A satellite does not wait on its queue. It waits on its timer, which a sender moves forward to the
datagram's arrival time if the satellite would otherwise sleep past it (journal/host-cost.md).
"""

import ctypes
import mmap
import os
import socket
import struct
import time
from typing import Any, Final

DESCRIPTORS_PER_INBOX: Final = 3
SOCKET_BUFFER_BYTES: Final = 4 * 2**20
STALE_WAKE_TIME_S: Final = 0.05
"""A sender sets the timer again to a wake time this much earlier than its own, in case the process that
published that time was stopped before it set the timer."""
TFD_TIMER_ABSTIME: Final = 1
_libc: Final = ctypes.PyDLL(None, use_errno=True)
_set_timer: Final[Any] = ctypes.PyDLL(None).timerfd_settime
_pack_timer: Final = struct.Struct("llll").pack
_write: Final = os.write


class Inbox:
    """Created before the launcher forks, so it outlives the node's process. Wake times are monotonic time."""

    def __init__(self, wake_times: "memoryview[float]", index: int) -> None:
        self.socket, self._writer = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self._write_descriptor = self._writer.fileno()
        self.timer_descriptor: int = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        if self.timer_descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self._wake_times = wake_times
        self._index = index
        wake_times[index] = -1.0  # A node that never sets a wake time waits on its socket.

    def add_datagram(self, datagram: bytes, wake_time: float) -> None:
        """Queue datagram unless the queue is full, and have the node awake at wake_time or earlier."""
        try:
            _write(self._write_descriptor, datagram)
        except BlockingIOError:
            wake_time = 0.0
        wake_time = max(wake_time, 0.0)
        published_time = self._wake_times[self._index]
        if wake_time < published_time:
            self.set_wake_time(wake_time)
        elif 0.0 <= published_time < wake_time - STALE_WAKE_TIME_S:
            self._set_timer(published_time)

    def set_wake_time(self, wake_time: float) -> None:
        """Make timer_descriptor readable from wake_time, and not before.

        This overwrites the times of earlier datagrams, so the node must read its queue afterwards.
        """
        self._wake_times[self._index] = wake_time
        self._set_timer(wake_time)

    def _set_timer(self, wake_time: float) -> None:
        seconds = int(wake_time)
        # A value of 0 would disarm the timer.
        nanoseconds = max(int((wake_time - seconds) * 1e9), 1)
        _set_timer(self.timer_descriptor, TFD_TIMER_ABSTIME, _pack_timer(0, 0, seconds, nanoseconds), None)


def create_inboxes(nodes: list[int]) -> dict[int, Inbox]:
    values_per_cache_line = 8
    wake_times = memoryview(mmap.mmap(-1, max(len(nodes), 1) * values_per_cache_line * 8)).cast("d")
    return {node: Inbox(wake_times, index * values_per_cache_line) for index, node in enumerate(nodes)}
