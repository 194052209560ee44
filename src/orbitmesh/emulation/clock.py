"""Timers, and the clock of one node."""

from collections.abc import Callable
from heapq import heappush
from itertools import count
from typing import Any

ROUNDING_MARGIN_S = 1e-9
"""Added to a computed boundary time, so that rounding cannot put it before the boundary."""

CALLBACK_INDEX = 3
get_sequence_number = count().__next__


class Timer(list[Any]):
    """[time, sequence number, clock, callback, arguments]. A list, so that heapq compares it in C."""

    __slots__ = ()

    def cancel(self) -> None:
        self[CALLBACK_INDEX] = None


class NodeClock:
    """Schedules a node's callbacks on a heap that the driver owns and pops.

    `time` is true emulated time, which the physics uses. `now` is the node's reading, time + skew_s.
    """

    def __init__(self, timers: list[Timer], time: float, skew_s: float = 0.0) -> None:
        self.timers = timers
        self.skew_s = skew_s
        self.time = time
        self.now = time + skew_s
        self.is_running = True
        self._timer_offset_s = skew_s - ROUNDING_MARGIN_S if skew_s else 0.0

    def advance_time(self, time: float) -> None:
        if time > self.time:
            self.time = time
            self.now = time + self.skew_s

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Timer:
        """Call back when the node's own clock reads time."""
        return self.add_timer(time - self._timer_offset_s, callback, arguments)

    def add_timer(self, time: float, callback: Callable[..., Any], arguments: tuple[Any, ...] = ()) -> Timer:
        """Call back at a true time, or as soon as possible if it has passed."""
        timer = Timer(
            (time if time > self.time else self.time, get_sequence_number(), self, callback, arguments)
        )
        heappush(self.timers, timer)
        return timer
