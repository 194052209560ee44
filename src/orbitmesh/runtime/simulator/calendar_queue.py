"""The simulator's timer queue."""

from heapq import heappop, heappush
from typing import Final

from orbitmesh.emulation.clock import Timer, TimerQueue

BUCKETS_PER_S: Final = 2000.0
_MAX_TIME: Final = 1e12


class CalendarQueue(TimerQueue):
    """Has the order of TimerQueue, but its heap holds only the timers up to the current bucket of time.

    A heap of all nodes' timers misses the CPU's caches at most levels, and also sifts the cancelled ones.
    """

    def __init__(self) -> None:
        super().__init__()
        self._current_key = -1
        self._buckets: dict[int, list[Timer]] = {}
        """The later timers, each list in order of insertion."""
        self._bucket_keys: list[int] = []
        """A heap."""

    def add_timer(self, timer: Timer) -> None:
        key = int(min(timer.time, _MAX_TIME) * BUCKETS_PER_S)
        if key <= self._current_key:
            super().add_timer(timer)
        elif (bucket := self._buckets.get(key)) is not None:
            bucket.append(timer)
        else:
            self._buckets[key] = [timer]
            heappush(self._bucket_keys, key)

    def get_next_timer(self) -> Timer | None:
        next_timer = super().get_next_timer()
        while next_timer is None and self._bucket_keys:
            self._current_key = heappop(self._bucket_keys)
            for timer in self._buckets.pop(self._current_key):
                if not timer.is_cancelled:
                    super().add_timer(timer)
            next_timer = super().get_next_timer()
        return next_timer
