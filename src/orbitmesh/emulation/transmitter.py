"""The outgoing direction of a link, and its compiled physics. Links and a process's wait loop both call it.

A *routine* frame needs nothing but these records: its link is known to be live until it arrives, its delay is
cached, and no copy of it is lost. Links handles all other frames.
"""

import ctypes
import math
from ctypes import c_double, c_int64
from functools import cache
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.pointers import view_memory

DELAY_WINDOW_S: Final = 1.0
"""A link's delay is the larger of its values at the two ends of a window of this length."""
DELAY_WINDOW_COUNT: Final = 16
BUSY_PERIOD_COUNT: Final = 8


class Transmitter(ctypes.Structure):
    _fields_ = (
        ("seconds_per_byte", c_double),
        ("idle_time", c_double),  # The end of the last frame, without the reserved one.
        ("reserved_start_time", c_double),
        ("reserved_end_time", c_double),
        ("live_end_time", c_double),  # A frame that arrives before this time has a live link.
        ("address", c_int64),
        # Since history_start_time the link has been live, sent no burst, and was busy only in these periods.
        ("history_start_time", c_double),
        ("last_period", c_int64),
        ("busy_periods", c_double * 2 * BUSY_PERIOD_COUNT),  # A ring buffer of start and end times.
        ("delay_start_time", c_double),
        ("delays_s", c_double * DELAY_WINDOW_COUNT),  # For the frames that end in consecutive windows.
    )

    def __init__(self, seconds_per_byte: float) -> None:
        past = -math.inf
        super().__init__(seconds_per_byte, past, math.inf, past, past, ctypes.addressof(self))
        self.delay_start_time = past


class LinkCounts(ctypes.Structure):
    """What the links of one node share."""

    _fields_ = (
        ("lossless_count", c_int64),  # The frames before the next lost one, or -1 until it is drawn.
        ("frame_count", c_int64),
        ("has_faults", c_int64),
        ("max_frame_bytes", c_int64),
    )


_TRANSMITTER_DTYPE: Final = np.dtype(Transmitter)
_COUNTS_DTYPE: Final = np.dtype(LinkCounts)


@compile_inline
def view_transmitter(address: int) -> Any:
    return view_memory(address, 1, _TRANSMITTER_DTYPE)[0]


@compile_inline
def view_counts(address: int) -> Any:
    return view_memory(address, 1, _COUNTS_DTYPE)[0]


@compile_inline
def get_link_delay(link: Any, end_time: float) -> float:
    """Return the delay of a frame that ends at end_time, or inf if it is not cached."""
    window = (end_time - link.delay_start_time) / DELAY_WINDOW_S
    return float(link.delays_s[int(window)]) if 0 <= window < DELAY_WINDOW_COUNT else math.inf


@compile_inline
def is_link_known(link: Any, first_end_time: float, last_end_time: float) -> bool:
    """Return whether the link is live, with a cached delay, for the frames that end between the two times."""
    delay_s = max(get_link_delay(link, first_end_time), get_link_delay(link, last_end_time))
    return bool(last_end_time + delay_s < link.live_end_time)


@compile_cached
def get_cached_delay(transmitter: int, end_time: float) -> float:
    return get_link_delay(view_transmitter(transmitter), end_time)


@compile_inline
def _record_busy_period(link: Any, start_time: float, end_time: float) -> None:
    periods, index = link.busy_periods, link.last_period
    if start_time != periods[index, 1]:
        index = link.last_period = (index + 1) % BUSY_PERIOD_COUNT
        link.history_start_time = max(link.history_start_time, periods[index, 1])
        periods[index, 0] = start_time
    periods[index, 1] = end_time


@compile_inline
def find_idle_period(link: Any, ready_time: float, duration_s: float) -> float:
    """Return the first time from ready_time at which the link is idle for duration_s. It may have passed."""
    start_time, index = max(ready_time, link.history_start_time), 0
    while index < BUSY_PERIOD_COUNT:
        if link.busy_periods[index, 0] - duration_s < start_time < link.busy_periods[index, 1]:
            start_time, index = link.busy_periods[index, 1], 0
        else:
            index += 1
    return float(start_time)


@compile_cached
def queue_frame(transmitter: int, now: float, byte_count: int) -> float:
    """Put a frame before the reserved one if it fits, or else after it. Return its start time."""
    link = view_transmitter(transmitter)
    duration_s = byte_count * link.seconds_per_byte
    if max(link.idle_time, now) + duration_s > link.reserved_start_time:
        link.idle_time, link.reserved_start_time = max(link.idle_time, link.reserved_end_time), np.inf
    start_time: float = max(link.idle_time, now)
    link.idle_time = start_time + duration_s
    _record_busy_period(link, start_time, link.idle_time)
    return start_time


@compile_cached
def reserve_link(transmitter: int, ready_time: float, byte_count: int) -> float:
    """Return the start time of a frame that is ready at ready_time.

    It goes before the reserved frame if it fits, and otherwise becomes the reserved one, after all others.
    """
    link = view_transmitter(transmitter)
    if (
        max(link.idle_time, ready_time) + byte_count * link.seconds_per_byte
        <= link.reserved_start_time
        < np.inf
    ):
        return queue_frame(transmitter, ready_time, byte_count)
    link.idle_time = max(link.idle_time, link.reserved_end_time)
    start_time: float = max(link.idle_time, ready_time)
    link.reserved_start_time = start_time
    link.reserved_end_time = start_time + byte_count * link.seconds_per_byte
    _record_busy_period(link, start_time, link.reserved_end_time)
    return start_time


@compile_inline
def is_routine_frame(counts: int, transmitter: int, now: float, byte_count: int, copy_count: int) -> bool:
    """If this is True, it is also True for a smaller byte_count."""
    link, node = view_transmitter(transmitter), view_counts(counts)
    start_time = max(link.idle_time, now)
    end_time = max(start_time, link.reserved_end_time) + copy_count * byte_count * link.seconds_per_byte
    is_lossless = copy_count <= node.lossless_count
    return is_lossless and byte_count <= node.max_frame_bytes and is_link_known(link, start_time, end_time)


@compile_cached
def send_routine_frame(counts: int, transmitter: int, now: float, byte_count: int, copy_count: int) -> float:
    """Charge all copies, and return the first one's arrival time. Return inf unless the frame is routine."""
    if not is_routine_frame(counts, transmitter, now, byte_count, copy_count):
        return math.inf
    link, node = view_transmitter(transmitter), view_counts(counts)
    node.lossless_count -= copy_count
    node.frame_count += copy_count
    queue_frame(transmitter, now, byte_count)
    arrival_time: float = link.idle_time + get_link_delay(link, link.idle_time)
    for _ in range(copy_count - 1):
        queue_frame(transmitter, now, byte_count)
    return arrival_time


@compile_inline
def reserve_routine_frame(
    counts: int, transmitter: int, ready_time: float, byte_count: int
) -> tuple[float, float]:
    """Charge a frame that is routine at ready_time, and return its end and arrival times."""
    link, node = view_transmitter(transmitter), view_counts(counts)
    node.lossless_count -= 1
    node.frame_count += 1
    end_time: float = reserve_link(transmitter, ready_time, byte_count) + byte_count * link.seconds_per_byte
    return end_time, end_time + get_link_delay(link, end_time)


@cache
def compile_transmitter_functions() -> tuple[Any, Any, Any, Any]:
    """Return the interpreter's entry points."""
    integer, time = numba.int64, numba.float64
    return (
        specialize_operation(get_cached_delay, integer, time),
        specialize_operation(queue_frame, integer, time, integer),
        specialize_operation(reserve_link, integer, time, integer),
        specialize_operation(send_routine_frame, integer, integer, time, integer, integer),
    )
