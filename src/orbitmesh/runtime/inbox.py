"""The queue through which the processes of one host send datagrams to a node, and its wake-up timer.

A node does not wait on its queue. It waits on its timer, which a sender moves forward to the
datagram's arrival time if the node would otherwise sleep past it (journal/host-cost.md).
"""

import ctypes
import mmap
import os
import socket
import time
from typing import Final

import numba

from orbitmesh.model.kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.runtime import system_calls
from orbitmesh.runtime.system_calls import InboxHandles

DESCRIPTORS_PER_INBOX: Final = 3
SOCKET_BUFFER_BYTES: Final = 4 * 2**20
_libc: Final = ctypes.PyDLL(None, use_errno=True)


class Inbox:
    """Created before the launcher forks, so it outlives the node's process. Wake times are monotonic time."""

    def __init__(self, wake_times: "memoryview[float]", index: int) -> None:
        self.socket, self._writer = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self.timer_descriptor: int = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        if self.timer_descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self._wake_times = wake_times
        wake_times[index] = -1.0  # Senders leave the timer alone until the node has set it.
        self.handles: InboxHandles = (
            self._writer.fileno(),
            self.timer_descriptor,
            get_address(wake_times[index:]),
        )
        handles, data = numba.typeof(self.handles), numba.typeof(b"")  # type: ignore[no-untyped-call]
        self._add_datagram = specialize_operation(system_calls.add_datagram, handles, data, numba.float64)
        self._set_wake_time = specialize_operation(system_calls.set_wake_time, handles, numba.float64)

    def set_wake_time(self, wake_time: float) -> None:
        """This overwrites the times of queued datagrams, so the node must read its queue afterwards."""
        self._set_wake_time(self.handles, wake_time)

    def add_datagram(self, datagram: bytes, wake_time: float) -> None:
        """Queue datagram unless the queue is full, and have the node awake at wake_time or earlier."""
        self._add_datagram(self.handles, datagram, wake_time)


def create_inboxes(nodes: list[int]) -> dict[int, Inbox]:
    values_per_cache_line = 8
    wake_times = memoryview(mmap.mmap(-1, max(len(nodes), 1) * values_per_cache_line * 8)).cast("d")
    return {node: Inbox(wake_times, index * values_per_cache_line) for index, node in enumerate(nodes)}
