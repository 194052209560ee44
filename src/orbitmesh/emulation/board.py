"""Board physics: one operation at a time, with preemption by priority."""

from collections.abc import Callable
from heapq import heappop, heappush
from math import exp
from typing import Any, Final

from orbitmesh.emulation.clock import NodeClock, Timer
from orbitmesh.scenario.costs import CostModel, Work

UTILIZATION_TIME_CONSTANT_S: Final = 5.0


class Operation:
    __slots__ = ("arguments", "board", "callback", "remaining_s")

    def __init__(
        self, board: "Board", remaining_s: float, callback: Callable[..., None], arguments: tuple[Any, ...]
    ) -> None:
        self.board = board
        self.remaining_s = remaining_s
        self.callback: Callable[..., None] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.board.cancel_operation(self)


QueueEntry = tuple[float, int, Operation]
"""(priority, sequence number, operation)"""


class Board:
    def __init__(self, clock: NodeClock, costs: CostModel) -> None:
        self._clock = clock
        self._get_duration = costs.get_duration
        self._waiting: list[QueueEntry] = []
        self._running: tuple[QueueEntry, Timer] | None = None
        self._accounted_time = clock.time
        self._sequence_number = 0
        self._utilization = 0.0
        self._busy_s = 0.0

    def run_operation(
        self, work: Work, priority: float, callback: Callable[..., None], *arguments: Any
    ) -> Operation:
        operation = Operation(self, self._get_duration(work), callback, arguments)
        self._sequence_number += 1
        heappush(self._waiting, (priority, self._sequence_number, operation))
        if self._running is not None:
            entry, timer = self._running
            if priority >= entry[0]:
                return operation
            entry[2].remaining_s = timer.time - self._clock.time
            heappush(self._waiting, entry)
            self._stop_running(timer)
        self._start_next()
        return operation

    def cancel_operation(self, operation: Operation) -> None:
        operation.callback = None
        if self._running is not None and self._running[0][2] is operation:
            self._stop_running(self._running[1])
            self._start_next()

    def get_utilization(self) -> float:
        """Return the busy share, as an exponential moving average."""
        self._account_time()
        return self._utilization

    def get_busy_time(self) -> float:
        """Return the cumulative busy time in seconds."""
        self._account_time()
        return self._busy_s

    def _stop_running(self, timer: Timer) -> None:
        timer.cancel()
        self._account_time()
        self._running = None

    def _start_next(self) -> None:
        clock = self._clock
        while self._running is None and self._waiting:
            entry = heappop(self._waiting)
            operation = entry[2]
            if operation.callback is not None:
                if clock.time != self._accounted_time:
                    self._account_time()
                timer = clock.add_timer(clock.time + operation.remaining_s, self._finish, (operation,))
                self._running = (entry, timer)

    def _finish(self, operation: Operation) -> None:
        self._account_time()
        self._running = None
        assert operation.callback is not None
        operation.callback(*operation.arguments)
        self._start_next()

    def _account_time(self) -> None:
        elapsed_s = self._clock.time - self._accounted_time
        self._accounted_time = self._clock.time
        decay = exp(-elapsed_s / UTILIZATION_TIME_CONSTANT_S)
        if self._running is None:
            self._utilization *= decay
        else:
            self._utilization = 1.0 - (1.0 - self._utilization) * decay
            self._busy_s += elapsed_s
