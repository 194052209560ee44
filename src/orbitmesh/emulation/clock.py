"""Timers, and the clock of one node."""

from collections.abc import Callable
from typing import Any, Final

ROUNDING_MARGIN_S: Final = 1e-9
"""Added to a computed boundary time, so that rounding cannot put it before the boundary."""


def _do_nothing() -> None:
    pass


class Timer:
    __slots__ = ("arguments", "callback", "clock", "is_cancelled", "sequence_number", "time")

    def __init__(
        self, time: float, clock: "NodeClock", callback: Callable[..., Any], arguments: tuple[Any, ...]
    ) -> None:
        self.time = time
        self.clock = clock
        self.callback = callback
        self.arguments = arguments
        self.is_cancelled = False
        self.sequence_number = 0

    def cancel(self) -> None:
        """Also release the callback's objects, since the timer stays queued until its time."""
        self.is_cancelled = True
        self.callback, self.arguments = _do_nothing, ()


def _is_earlier(first: Timer, second: Timer) -> bool:
    if first.time == second.time:
        return first.sequence_number < second.sequence_number
    return first.time < second.time


class TimerQueue:
    """Timers by time, and in order of insertion for equal times. Cancelled ones are skipped.

    It is a binary heap that mypyc compiles. heapq would need a tuple, a float and an int per timer.
    """

    def __init__(self) -> None:
        self._heap: list[Timer] = []
        self._sequence_number = 0

    def add_timer(self, timer: Timer) -> None:
        self._sequence_number += 1
        timer.sequence_number = self._sequence_number
        self._heap.append(timer)
        self._sift_up(timer, len(self._heap) - 1)

    def get_next_timer(self) -> Timer | None:
        while self._heap:
            timer = self._heap[0]
            if not timer.is_cancelled:
                return timer
            self._remove_root()
        return None

    def pop_due_timer(self, time: float) -> Timer | None:
        timer = self.get_next_timer()
        if timer is None or timer.time > time:
            return None
        self._remove_root()
        return timer

    def _sift_up(self, timer: Timer, index: int) -> None:
        """Store timer at the vacant index, or at the ancestor of it that keeps the heap ordered."""
        heap = self._heap
        while index:
            parent_index = (index - 1) >> 1
            parent = heap[parent_index]
            if not _is_earlier(timer, parent):
                break
            heap[index] = parent
            index = parent_index
        heap[index] = timer

    def _remove_root(self) -> None:
        heap = self._heap
        last_timer = heap.pop()
        size, index, child_index = len(heap), 0, 1
        while child_index < size:
            if child_index + 1 < size and _is_earlier(heap[child_index + 1], heap[child_index]):
                child_index += 1
            heap[index] = heap[child_index]
            index, child_index = child_index, 2 * child_index + 1
        if size:
            self._sift_up(last_timer, index)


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
        return self.add_timer(self.get_true_time(time), callback, arguments)

    def get_true_time(self, time: float) -> float:
        """Return when the node's own clock reads time."""
        return time - self._timer_offset_s

    def add_timer(self, time: float, callback: Callable[..., Any], arguments: tuple[Any, ...] = ()) -> Timer:
        """Call back at a true time, or as soon as possible if it has passed."""
        timer = Timer(time if time > self.time else self.time, self, callback, arguments)
        self.timers.add_timer(timer)
        return timer
