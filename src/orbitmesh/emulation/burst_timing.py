"""When a link sends the frames of a burst. Links and the compiled loop of a process both call this."""

from typing import Any

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray

LinkTimes = tuple[float, float, float]
"""A Transmitter's idle_time, reserved_start_time and reserved_end_time."""


@compile_cached
def time_burst(
    link: LinkTimes,
    now: float,
    seconds_per_byte: float,
    overhead_bytes: int,
    ready_times: Any,
    byte_counts: Any,
    copy_count: int,
    end_times: FloatArray,
) -> tuple[LinkTimes, float]:
    """Return the link's new times and the burst's start, and write when each frame's first copy has left.

    A negative byte count is no frame, and gets the end time of the one before it.
    """
    idle_time, reserved_start_time, reserved_end_time = link
    time, start_time, end_time = max(idle_time, reserved_end_time), float("inf"), -float("inf")
    if reserved_start_time <= now:
        idle_time, reserved_start_time = time, float("inf")
    for index in range(len(ready_times)):
        if byte_counts[index] >= 0:
            duration_s = (overhead_bytes + byte_counts[index]) * seconds_per_byte
            time = max(time, ready_times[index])
            start_time, end_time, time = (
                min(start_time, time),
                time + duration_s,
                time + copy_count * duration_s,
            )
        end_times[index] = end_time
    return (idle_time, min(reserved_start_time, start_time), time), start_time
