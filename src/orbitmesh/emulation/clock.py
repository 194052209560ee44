"""Timers, and the clock of one node."""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any, Final

ROUNDING_MARGIN_S: Final = 1e-9
"""Added to a computed boundary time, so that rounding cannot put it before the boundary."""


class Timer:
    __slots__ = ("arguments", "callback", "clock", "is_cancelled", "time")

    def __init__(
        self, time: float, clock: "NodeClock", callback: Callable[..., Any], arguments: tuple[Any, ...]
    ) -> None:
        self.time = time
        self.clock = clock
        self.callback = callback
        self.arguments = arguments
        self.is_cancelled = False

    def cancel(self) -> None:
        self.is_cancelled = True


class TimerQueue:
    """Timers by time, and in order of insertion for equal times. Cancelled ones are skipped."""

    def __init__(self) -> None:
        self._heap: list[Any] = []
        self._sequence_number = 0

    def add_timer(self, timer: Timer) -> None:
        self._sequence_number += 1
        heappush(self._heap, (timer.time, self._sequence_number, timer))

    def get_next_timer(self) -> Timer | None:
        heap = self._heap
        while heap:
            timer: Timer = heap[0][2]
            if not timer.is_cancelled:
                return timer
            heappop(heap)
        return None

    def pop_due_timer(self, time: float) -> Timer | None:
        timer = self.get_next_timer()
        if timer is None or timer.time > time:
            return None
        heappop(self._heap)
        return timer


class NodeClock:
    """Schedules a node's callbacks on a heap that the driver owns and pops.

    `time` is true emulated time, which the physics uses. `now` is the node's reading, time + skew_s.
    """

    def __init__(self, timers: TimerQueue, time: float, skew_s: float = 0.0) -> None:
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
        timer = Timer(time if time > self.time else self.time, self, callback, arguments)
        self.timers.add_timer(timer)
        return timer
