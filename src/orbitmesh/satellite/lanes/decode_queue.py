"""When, and in which batches, whole-stage decode passes run on a memory-bound board (journal/batching.md)."""

from collections.abc import Callable
from math import ceil, inf
from typing import Final

from orbitmesh.placement.step_times import StepTimes
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.lanes.state import Visit

MAX_CYCLE_RATIO: Final = 1.4
"""Batches are as small as lets the board serve all its runs within this multiple of a token's board time.
A batch of two takes about that long for one token, so it would gain nothing at a lower load."""
DEFERRAL_BUDGET_SHARE: Final = 0.93
"""A pass may wait for prefill until it ends this share of the token budget after its run's previous pass."""
MIN_DEFERRAL_LOAD: Final = 0.5
"""Below this share of the cycle for decoding, prefill has enough idle time and no pass waits for it."""
GATHER_TIMEOUT_S: Final = 0.001
"""The handoffs of one batch arrive within this time."""


class QueuedPass:
    def __init__(
        self,
        queue: "DecodeQueue",
        visit: Visit,
        duration: float,
        chosen_experts: list[list[int]],
        callback: Callable[[], None],
    ) -> None:
        self.queue = queue
        self.visit = visit
        self.duration = duration
        """The cost of the pass alone."""
        self.chosen_experts = chosen_experts
        """By the stage's expert steps."""
        self.callback = callback

    def cancel(self) -> None:
        self.queue.remove_pass(self)


class DecodeQueue:
    """Runs one batch at a time, in order of arrival."""

    def __init__(self, services: Services) -> None:
        self._environment = services.environment
        self._board = services.board
        self._computer = services.computer
        self._max_cycle_s = MAX_CYCLE_RATIO * StepTimes(services.context.costs).pass_s
        budget_s = services.context.scenario.service.on_time_budget_s
        self._deferral_cycle_s = min(DEFERRAL_BUDGET_SHARE * budget_s, self._max_cycle_s)
        self._waiting: list[QueuedPass] = []
        self._running: list[QueuedPass] = []
        self._is_busy = False
        self._timer: Cancellable | None = None
        self._finish_times: dict[int, float] = {}
        """When the latest pass ended, by the ids of the runs of the last two cycles."""

    def add_pass(
        self, visit: Visit, duration: float, chosen_experts: list[list[int]], callback: Callable[[], None]
    ) -> QueuedPass:
        queued = QueuedPass(self, visit, duration, chosen_experts, callback)
        self._waiting.append(queued)
        self.start_batch()
        return queued

    def remove_pass(self, queued: QueuedPass) -> None:
        """A batch that has started keeps its cost."""
        for passes in (self._waiting, self._running):
            if queued in passes:
                passes.remove(queued)

    def start_batch(self, due_time: float = -inf) -> None:
        """Start the oldest passes, or set the timer for their start. The timer passes its due_time."""
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._is_busy or not self._waiting:
            return
        first = self._waiting[0]
        load_s = len(self._finish_times) * first.duration
        size = max(ceil(load_s / self._max_cycle_s), 1)
        stage = first.visit.run.stage
        batch = [queued for queued in self._waiting if queued.visit.run.stage == stage][:size]
        duration = first.duration
        if len(batch) > 1:
            duration = self._computer.compute_batch_duration(
                [queued.visit for queued in batch], [queued.chosen_experts for queued in batch]
            )
        start_time = first.visit.priority + GATHER_TIMEOUT_S if len(batch) < size else -inf
        if self._board.has_prefill and load_s >= MIN_DEFERRAL_LOAD * self._deferral_cycle_s:
            previous_time = min(
                self._finish_times.get(queued.visit.run.run_id, -inf) for queued in self._waiting
            )
            start_time = max(start_time, previous_time + self._deferral_cycle_s - duration)
        if start_time > max(due_time, self._environment.now):
            self._timer = self._environment.call_at(start_time, self.start_batch, start_time)
            return
        self._waiting = [queued for queued in self._waiting if queued not in batch]
        self._running, self._is_busy = batch, True
        self._board.submit(duration, first.visit.priority, self._finish_batch)

    def _finish_batch(self) -> None:
        now = self._environment.now
        self._finish_times = {
            run_id: time for run_id, time in self._finish_times.items() if now - time < 2 * self._max_cycle_s
        }
        while self._running:
            queued = self._running.pop(0)
            self._finish_times[queued.visit.run.run_id] = now
            queued.callback()
        self._is_busy = False
        self.start_batch()
