"""The Linux calls of the message path, from compiled code. Each costs far more through ctypes."""

from typing import Any, Final

import numpy as np
from numba import types

from orbitmesh.jit import compile_cached
from orbitmesh.pointers import allocate_stack_words, view_memory

STALE_WAKE_TIME_S: Final = 0.05
"""A sender sets the timer again to a wake time this much earlier than its own, in case the process that
published that time was stopped before it set the timer."""
_CLOCK_MONOTONIC: Final = 1
_TFD_TIMER_ABSTIME: Final = 1

InboxHandles = tuple[int, int, int]
"""The descriptors of an inbox's writing socket and timer, and the address of its published wake time."""

_declare: Final[Any] = types.ExternalFunction
read_descriptor: Final = _declare("read", types.int64(types.int32, types.int64, types.int64))
poll_descriptors: Final = _declare("poll", types.int32(types.int64, types.int64, types.int32))
_write: Final = _declare("write", types.int64(types.int32, types.int64, types.int64))
_get_clock: Final = _declare("clock_gettime", types.int32(types.int32, types.int64))
_set_timer: Final = _declare(
    "timerfd_settime", types.int32(types.int32, types.int32, types.int64, types.int64)
)


@compile_cached
def read_monotonic_clock() -> float:
    address = allocate_stack_words()
    _get_clock(_CLOCK_MONOTONIC, address)
    time = view_memory(address, 2, np.int64)
    return float(time[0] + time[1] * 1e-9)


@compile_cached
def _arm_timer(descriptor: int, wake_time: float) -> None:
    address = allocate_stack_words()
    setting = view_memory(address, 4, np.int64)
    setting[0] = setting[1] = 0
    # A value of 0 would disarm the timer.
    setting[2], setting[3] = int(wake_time), max(int((wake_time - int(wake_time)) * 1e9), 1)
    _set_timer(descriptor, _TFD_TIMER_ABSTIME, address, 0)


@compile_cached
def set_wake_time(inbox: InboxHandles, wake_time: float) -> None:
    """Make the timer readable from wake_time, and not before.

    This overwrites the times of earlier datagrams, so the node must read its queue afterwards.
    """
    view_memory(inbox[2], 1, np.float64)[0] = wake_time
    _arm_timer(inbox[1], wake_time)


@compile_cached
def add_datagram(inbox: InboxHandles, datagram: bytes, wake_time: float) -> None:
    """Queue datagram unless the queue is full, and have the node awake at wake_time, unless that is inf."""
    is_queued = _write(inbox[0], np.frombuffer(datagram, np.uint8).ctypes.data, len(datagram)) >= 0
    wake_time = max(wake_time, 0.0) if is_queued else 0.0
    published_time = view_memory(inbox[2], 1, np.float64)[0]
    if wake_time < published_time:
        set_wake_time(inbox, wake_time)
    elif 0.0 <= published_time < wake_time - STALE_WAKE_TIME_S < np.inf:
        _arm_timer(inbox[1], published_time)
