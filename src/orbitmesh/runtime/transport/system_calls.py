"""The Linux calls of the message path, from compiled code. Each costs far more through ctypes."""

from typing import Any, Final

import numpy as np
from numba import types

from orbitmesh.jit import compile_cached
from orbitmesh.pointers import allocate_stack, view_memory

WALL_CLOCK: Final = 0
MONOTONIC_CLOCK: Final = 1
_TFD_TIMER_ABSTIME: Final = 1

_declare: Final[Any] = types.ExternalFunction
read_descriptor: Final = _declare("read", types.int64(types.int32, types.int64, types.int64))
poll_descriptors: Final = _declare("poll", types.int32(types.int64, types.int64, types.int32))
write_descriptor: Final = _declare("write", types.int64(types.int32, types.int64, types.int64))
receive_message: Final = _declare("recvmsg", types.int64(types.int32, types.int64, types.int32))
send_message: Final = _declare(
    "sendto", types.int64(types.int32, types.int64, types.int64, types.int32, types.int64, types.int32)
)
_get_clock: Final = _declare("clock_gettime", types.int32(types.int32, types.int64))
_set_timer: Final = _declare(
    "timerfd_settime", types.int32(types.int32, types.int32, types.int64, types.int64)
)


@compile_cached
def read_clock(clock: int) -> float:
    address = allocate_stack(16)
    _get_clock(clock, address)
    time = view_memory(address, 2, np.int64)
    return float(time[0] + time[1] * 1e-9)


@compile_cached
def arm_timer(descriptor: int, wake_time: float) -> None:
    address = allocate_stack(32)
    setting = view_memory(address, 4, np.int64)
    setting[0] = setting[1] = 0
    # A value of 0 would disarm the timer.
    setting[2], setting[3] = int(wake_time), max(int((wake_time - int(wake_time)) * 1e9), 1)
    _set_timer(descriptor, _TFD_TIMER_ABSTIME, address, 0)
