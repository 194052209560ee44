"""The queue through which the processes of one host send datagrams to a node, and its wake-up timer.

A node does not wait on its queue. It waits on its timer, which a sender moves forward to the
datagram's arrival time if the node would otherwise sleep past it (journal/host-cost.md).
"""

import ctypes
import mmap
import os
import socket
import time
from typing import Any, Final

import numba
import numpy as np
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import get_address
from orbitmesh.runtime.transport import inbox_memory

DESCRIPTORS_PER_INBOX: Final = 3
SOCKET_BUFFER_BYTES: Final = 4 * 2**20
_MAP_NORESERVE: Final = 0x4000
_libc: Final = ctypes.PyDLL(None, use_errno=True)


class Inbox:
    """Created before the launcher forks, so it outlives the node's process. Wake times are monotonic time."""

    def __init__(self, memory: memoryview) -> None:
        """memory has INBOX_BYTES, and is shared."""
        self.socket, self._writer = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._writer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self.timer_descriptor: int = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        if self.timer_descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self.address: Final[int] = get_address(memory)
        self.state: Final[Any] = np.frombuffer(memory, inbox_memory.INBOX_DTYPE, 1)
        self.state[0] = (0, -1.0, 0, self.socket.fileno(), self._writer.fileno(), self.timer_descriptor)
        address, data = numba.int64, numba.typeof(b"")  # type: ignore[no-untyped-call]
        self._add_datagram = specialize_operation(inbox_memory.add_datagram, address, data, numba.float64)
        self._set_wake_time = specialize_operation(inbox_memory.set_wake_time, address, numba.float64)
        self._open_slots = specialize_operation(inbox_memory.open_slots, address)

    def open_slots(self) -> None:
        """Have frames bypass the socket from now on. Only the compiled wait loop reads them."""
        self._open_slots(self.address)

    def set_wake_time(self, wake_time: float) -> None:
        """This overwrites the times of queued datagrams, so the node must read its queue afterwards."""
        self._set_wake_time(self.address, wake_time)

    def add_datagram(self, datagram: bytes, wake_time: float) -> None:
        """Queue datagram unless the queue is full, and have the node awake at wake_time or earlier."""
        self._add_datagram(self.address, datagram, wake_time)


class WakeTimes:
    """Reads the wake times of all inboxes at once. They must be one result of create_inboxes."""

    def __init__(self, inboxes: dict[int, Inbox]) -> None:
        self.nodes: Final = np.array(list(inboxes), np.int64)
        first: Any = next((inbox.state["wake_time"] for inbox in inboxes.values()), np.zeros(1))
        self._times = as_strided(first, (len(inboxes),), (inbox_memory.INBOX_BYTES,), writeable=False)

    def get_delays(self) -> NDArray[np.float64]:
        """Return the time since each node's wake time. It is positive until the node has caught up."""
        now, times = time.monotonic(), self._times.copy()
        # A sender sets the time 0.0 to wake a node at once, and a node without a process has a negative one.
        delays: NDArray[np.float64] = np.where(times > 0, now - times, 0.0)
        return delays


def create_inboxes(nodes: list[int]) -> dict[int, Inbox]:
    size = inbox_memory.INBOX_BYTES
    memory = memoryview(mmap.mmap(-1, max(len(nodes), 1) * size, mmap.MAP_SHARED | _MAP_NORESERVE))
    return {node: Inbox(memory[index * size : (index + 1) * size]) for index, node in enumerate(nodes)}
