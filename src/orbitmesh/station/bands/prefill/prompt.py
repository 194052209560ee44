"""A prompt in a pipeline: its remaining work, its wait, and its workers."""

from collections.abc import Iterable

import numpy as np

from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, TASKS_PER_LAYER
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.satellite.bands.prefill.prompt_order import DEADLINE_PER_POSITION_S
from orbitmesh.station.bands.prefill.boards import MIN_IDLE_SHARE, NO_MEMORY_COST, Boards
from orbitmesh.station.bands.prefill.layout import TYPICAL_POSITION_COUNT, Pipeline
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream


class Prompt:
    def __init__(self, stream: ScheduledStream, position_s: float, now: float) -> None:
        """position_s is the stop time of one of its positions at the full depth."""
        self.stream = stream
        self.pipeline: Pipeline | None = None
        self.is_seat_due = False
        """Whether it will end so soon that its lane's members are no longer spares."""
        self._position_s = position_s
        self._arrival_time = now
        self._planned_workers: Workers = ()
        """Its workers before the substitutions for lack of memory."""
        self.update_progress()

    def update_progress(self) -> None:
        """Call after a change of the stream's requirements."""
        requirements = self.stream.requirements
        counts = requirements.finished_counts or (0,)
        self.unstarted_count = max(requirements.prefill_count + counts[-1] - max(counts), 0)
        self.work_s = self._position_s * self.unstarted_count
        self.deadline = self._arrival_time + DEADLINE_PER_POSITION_S * self.unstarted_count

    def get_queue_time(self, prompts: Iterable["Prompt"]) -> float:
        """Return the work of prompts that precedes this one, and the time by which it delays the others."""
        scope = self.stream.requirements.scope
        return sum(
            other.work_s
            if other.deadline < self.deadline and other.stream.requirements.scope == scope
            else min(other.work_s, self.work_s)
            for other in prompts
            if other is not self
        )

    def choose_workers(self, cell: Cell, boards: Boards) -> Workers:
        """Return the pipeline's workers, except in the finished layers, and where the rows do not fit."""
        assert self.pipeline is not None
        requirements, present = self.stream.requirements, self.stream.prefill.workers
        planned, is_failing = self.pipeline.workers, False
        if present:
            keys = np.array(present)
            is_working = cell.view.get_usable()[keys] & (
                boards.components[keys] == self.pipeline.region.component
            )
            if requirements.finished_counts:
                counts = np.array(requirements.finished_counts)
                is_kept = counts >= requirements.prefill_count + counts[-1]
                is_kept[:-1] &= is_kept[1:]  # A layer's last quarters follow its report.
                is_kept &= is_working.reshape(-1, TASKS_PER_LAYER).all(axis=1)
                planned = tuple(np.where(is_kept.repeat(TASKS_PER_LAYER), keys, planned).tolist())
            is_failing = not set(requirements.full_satellites).isdisjoint(present) or (
                planned != present
                and ((keys != planned) & ~(is_working & (boards.idle_shares[keys] > MIN_IDLE_SHARE))).any()
            )
        if present and not is_failing and planned in (present, self._planned_workers):
            return present
        self._planned_workers = planned
        return self._substitute_workers(cell, boards, planned)

    def _substitute_workers(self, cell: Cell, boards: Boards, planned: Workers) -> Workers:
        """Replace each worker without the memory by a near one that has it, and the same blocks."""
        assert self.pipeline is not None
        requirements, present = self.stream.requirements, self.stream.prefill.workers
        free_counts, workers = cell.budget.count_fitting_layers(requirements), list(planned)
        for task, worker in enumerate(planned):
            holds_rows, holder = task % TASKS_PER_LAYER == ATTENTION_TASK, present[task] if present else -1
            lacks_room = holds_rows and worker != holder and free_counts[worker] <= 0
            if lacks_room or worker in requirements.full_satellites:
                stop_counts = np.bincount(
                    workers[ATTENTION_TASK::TASKS_PER_LAYER], minlength=len(free_counts)
                )
                stop_counts[worker] = 0
                costs = TYPICAL_POSITION_COUNT * self._position_s * (1 + stop_counts) / boards.idle_shares**2
                costs += boards.get_delays(worker) + NO_MEMORY_COST * (free_counts <= 0)
                if holder >= 0 and holder not in requirements.full_satellites:
                    costs[holder] = self._position_s / boards.idle_shares[holder] ** 2
                costs += boards.get_penalties(self.pipeline.region)
                costs[(boards.rings != boards.rings[worker]) | (boards.kinds != boards.kinds[worker])] = (
                    np.inf
                )
                workers[task] = int(costs.argmin())
            free_counts[workers[task]] -= holds_rows and workers[task] != holder
        return tuple(workers)
