"""Board physics: one operation at a time, with preemption by priority."""

from collections.abc import Callable
from heapq import heappop, heappush
from math import exp, inf
from typing import Any, Final

from orbitmesh.emulation.clock import NodeClock, Timer
from orbitmesh.protocol.environment import BoardLoan, Cancellable, OperationState
from orbitmesh.scenario.costs import CostModel, Work

UTILIZATION_TIME_CONSTANT_S: Final = 5.0


class Operation:
    __slots__ = ("arguments", "board", "callback", "priority", "remaining_s", "sequence_number")

    def __init__(
        self,
        board: "Board",
        remaining_s: float,
        priority: float,
        sequence_number: int,
        callback: Callable[..., None],
        arguments: tuple[Any, ...],
    ) -> None:
        self.board = board
        self.remaining_s = remaining_s
        self.priority = priority
        self.sequence_number = sequence_number
        self.callback: Callable[..., None] | None = callback
        self.arguments = arguments

    def cancel(self) -> None:
        self.board.cancel_operation(self)


QueueEntry = tuple[float, int, Operation]
"""(priority, sequence number, operation)"""


class Board:
    def __init__(self, clock: NodeClock, costs: CostModel) -> None:
        self._clock = clock
        self._costs = costs
        self._waiting: list[QueueEntry] = []
        self._running: Operation | None = None
        self._timer: Timer | None = None
        self._accounted_time = clock.time
        self._committed_time = clock.time
        """The end of the committed work. The running operation makes progress only after it."""
        self._is_held = False
        self._sequence_number = 0
        self._utilization = 0.0
        self._busy_s = 0.0
        self._timer_callback = self._finish

    def run_operation(
        self, work: Work, priority: float, callback: Callable[..., None], *arguments: Any
    ) -> Operation:
        self._sequence_number += 1
        duration_s = self._costs.get_duration(work)
        operation = Operation(self, duration_s, priority, self._sequence_number, callback, arguments)
        running = self._running
        if running is None and not self._waiting and not self._is_held:
            self._start_operation(operation)
            return operation
        self._enqueue_operation(operation)
        # An operation that ends in this instant finishes first, whichever of the two timers fires first.
        is_ending = self._timer is not None and self._timer.time <= self._clock.time
        if running is not None and priority < running.priority and not is_ending:
            self._stop_running(running)
            self._enqueue_operation(running)
        self._start_next()
        return operation

    def commit_operation(self, work: Work, priority: float) -> float | None:
        self._start_next()
        running = self._running
        if running is not None:
            if running.priority <= priority:
                return None
            self._stop_running(running)
            self._enqueue_operation(running)
        self._account_time()
        self._committed_time = self._get_start_time() + self._costs.get_duration(work)
        self._start_next()
        return self._committed_time + self._clock.skew_s

    def hold(self) -> float:
        """A held board counts as busy, also while its pass waits for a share."""
        if self._running is not None:
            self._enqueue_operation(self._running)
            self._stop_running(self._running)
        self._account_time()
        self._is_held = True
        return self._get_start_time() + self._clock.skew_s

    def charge(self, end_time: float) -> None:
        end_time -= self._clock.skew_s
        if not self._is_held or end_time < self._committed_time:
            raise ValueError(f"the board is not held, or its work already lasts beyond end_time={end_time}")
        self._committed_time = end_time

    def release(self) -> None:
        self._account_time()
        self._is_held = False
        self._start_next()

    def lend(self) -> BoardLoan | None:
        time, running = self._clock.time, self._running
        if self._is_held or self._committed_time > time:
            return None
        self._account_time()
        loan = BoardLoan(time, inf, self._clock.skew_s)
        if running is not None:
            assert self._timer is not None
            loan.end_time = self._timer.time
            self._stop_running(running)
            self._enqueue_operation(running)
        for priority, number, operation in self._waiting:
            if operation.callback is not None:
                state = OperationState(
                    operation.remaining_s, priority, number, operation.callback, operation.arguments
                )
                loan.operations.append(state)
                if operation is running:
                    loan.running = state
        self._waiting.clear()
        return loan

    def take_back(self, loan: BoardLoan) -> list[Cancellable]:
        for start_time, end_time in sorted(loan.busy_periods):
            self._account_idle_time(start_time)
            self._account_busy_time(end_time)
        handles: list[Cancellable] = []
        for state in loan.operations:
            number = state.sequence_number
            operation = Operation(
                self, state.remaining_s, state.priority, number, state.callback, state.arguments
            )
            self._sequence_number = max(self._sequence_number, number)
            handles.append(operation)
            if state is loan.running:
                self._account_idle_time(loan.time)
                self._running = operation
                self._timer = self._clock.add_timer(loan.end_time, self._timer_callback)
            else:
                self._enqueue_operation(operation)
        return handles

    def cancel_operation(self, operation: Operation) -> None:
        operation.callback = None
        if self._running is operation:
            self._stop_running(operation)
            self._start_next()

    def get_utilization(self) -> float:
        """Return the busy share, as an exponential moving average."""
        self._account_time()
        return self._utilization

    def get_busy_time(self) -> float:
        """Return the cumulative busy time in seconds."""
        self._account_time()
        return self._busy_s

    def _get_start_time(self) -> float:
        time = self._clock.time
        return time if time > self._committed_time else self._committed_time

    def _enqueue_operation(self, operation: Operation) -> None:
        heappush(self._waiting, (operation.priority, operation.sequence_number, operation))

    def _stop_running(self, operation: Operation) -> None:
        assert self._timer is not None
        operation.remaining_s = self._timer.time - self._get_start_time()
        self._timer.cancel()
        self._account_time()
        self._running = None

    def _start_next(self) -> None:
        while self._running is None and self._waiting and not self._is_held:
            operation = heappop(self._waiting)[2]
            if operation.callback is not None:
                self._start_operation(operation)

    def _start_operation(self, operation: Operation) -> None:
        self._account_time()
        self._timer = self._clock.add_timer(
            self._get_start_time() + operation.remaining_s, self._timer_callback
        )
        self._running = operation

    def _finish(self) -> None:
        operation = self._running
        assert operation is not None
        callback = operation.callback
        assert callback is not None
        self._account_time()
        self._running = None
        callback(*operation.arguments)
        self._start_next()

    def _account_time(self) -> None:
        time = self._clock.time
        busy_end_time = self._committed_time if self._running is None and not self._is_held else time
        self._account_busy_time(time if busy_end_time > time else busy_end_time)
        self._account_idle_time(time)

    def _account_busy_time(self, end_time: float) -> None:
        if end_time > self._accounted_time:
            busy_s = end_time - self._accounted_time
            self._utilization = 1.0 - (1.0 - self._utilization) * exp(-busy_s / UTILIZATION_TIME_CONSTANT_S)
            self._busy_s += busy_s
            self._accounted_time = end_time

    def _account_idle_time(self, time: float) -> None:
        if time > self._accounted_time:
            self._utilization *= exp((self._accounted_time - time) / UTILIZATION_TIME_CONSTANT_S)
            self._accounted_time = time
