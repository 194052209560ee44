"""Scheduling policy for the board: decode first, prefill in idle time, with a minimum share."""

from collections.abc import Callable
from typing import Any, Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import MAX_LATENESS_S, Cancellable, Environment

PREFILL_PRIORITY: Final = 1e9
"""Added to a prefill chunk's fair-queueing tag. A decode pass's priority is its arrival time."""
STARVATION_TIMEOUT_S: Final = 1.0
PACING_LATENESS_S: Final = MAX_LATENESS_S / 2
PACING_STEP_S: Final = MAX_LATENESS_S / 4
MAX_PACING_STEP_COUNT: Final = 3.0
MAX_PACING_DELAY_S: Final = 0.15
"""For each PACING_STEP_S of lateness above PACING_LATENESS_S, a prefill operation takes its duration once
more, so that prompts use only the CPU that tokens leave on the host (journal/overload.md)."""


def get_pacing_delay(duration_s: float, lateness_s: float) -> float:
    """Return the time that a host with lateness_s adds to a prefill operation of duration_s."""
    step_count = max(lateness_s - PACING_LATENESS_S, 0.0) / PACING_STEP_S
    return min(duration_s * min(step_count, MAX_PACING_STEP_COUNT), MAX_PACING_DELAY_S)


class PrefillOperation:
    __slots__ = ("arguments", "callback", "duration", "handle", "pending", "priority")

    def __init__(
        self,
        pending: dict["PrefillOperation", None],
        duration: float,
        priority: float,
        callback: Callable[..., None],
        arguments: tuple[Any, ...],
    ) -> None:
        self.pending = pending
        self.duration = duration
        self.priority = priority
        self.callback = callback
        self.arguments = arguments
        self.handle: Cancellable | None = None

    def cancel(self) -> None:
        """Also drop the handle, whose reference cycle would keep the stream's KV rows in memory."""
        if self.handle:
            self.handle.cancel()
        self.handle = None
        self.pending.pop(self, None)


class BoardScheduler:
    """Prompts share the idle time by start-time fair queueing, so a long one delays no short one."""

    def __init__(self, environment: Environment, context: NodeContext) -> None:
        self._environment = environment
        self._run_operation = environment.run_operation
        self._commit_operation = environment.commit_operation
        self._flops_per_s: float = context.scenario.board.gflops * 1e9
        self._virtual_time = 0.0
        self._pending: dict[PrefillOperation, None] = {}
        self._progress_time = 0.0
        self._is_check_armed = False

    @property
    def has_prefill(self) -> bool:
        return bool(self._pending)

    def get_next_tag(self, previous_tag: float, cost: float) -> float:
        return max(previous_tag, self._virtual_time) + cost

    def submit(
        self, duration: float, priority: float, callback: Callable[..., None], *arguments: Any
    ) -> Cancellable:
        """Occupy the board for duration, the summed cost of consecutive operations, then call back."""
        if priority < PREFILL_PRIORITY:
            work = (duration * self._flops_per_s, 0.0)
            return self._run_operation(work, priority, callback, *arguments)
        operation = PrefillOperation(self._pending, duration, priority, callback, arguments)
        self._start_prefill(operation, priority, get_pacing_delay(duration, self._environment.lateness_s))
        if not self._is_check_armed:
            self._progress_time = self._environment.now
            self._arm_check()
        return operation

    def submit_decode(
        self, duration: float, priority: float, callback: Callable[..., None], argument: object
    ) -> Cancellable:
        """Like submit for a decode pass's priority, without the cost of packing a variable argument list."""
        return self._run_operation((duration * self._flops_per_s, 0.0), priority, callback, argument)

    def commit_decode(self, duration: float, priority: float) -> float | None:
        """Occupy the board irrevocably and return the end time, or None if an older pass has work ready."""
        return self._commit_operation((duration * self._flops_per_s, 0.0), priority)

    def _start_prefill(self, operation: PrefillOperation, priority: float, delay_s: float = 0.0) -> None:
        work = ((operation.duration + delay_s) * self._flops_per_s, 0.0)
        operation.handle = self._run_operation(work, priority, self._finish_prefill, operation)
        self._pending[operation] = None

    def _finish_prefill(self, operation: PrefillOperation) -> None:
        operation.cancel()
        self._virtual_time = max(self._virtual_time, operation.priority - PREFILL_PRIORITY)
        self._progress_time = self._environment.now
        operation.callback(*operation.arguments)

    def _arm_check(self) -> None:
        self._is_check_armed = True
        self._environment.call_at(self._environment.now + STARVATION_TIMEOUT_S, self._check_starvation)

    def _check_starvation(self) -> None:
        self._is_check_armed = False
        if not self._pending:
            return
        now = self._environment.now
        operation = min(self._pending, key=lambda operation: operation.priority)
        if now - self._progress_time >= STARVATION_TIMEOUT_S + 4 * operation.duration:
            operation.cancel()
            self._start_prefill(operation, now)
            self._progress_time = now
        self._arm_check()
