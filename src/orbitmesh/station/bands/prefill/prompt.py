"""A prompt in a pipeline: its remaining work, its wait, and its workers."""

from collections.abc import Iterable

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, TASKS_PER_LAYER
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.satellite.bands.prefill.prompt_order import DEADLINE_PER_POSITION_S
from orbitmesh.station.bands.prefill.boards import NO_MEMORY_COST, Boards
from orbitmesh.station.bands.prefill.layout import Pipeline
from orbitmesh.station.bands.scheduler.backlog import WaitingWork
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream

TRANSFER_COST_S = 2.0
"""A running prompt changes all its workers only to save more than this, beyond the copy of their rows."""
MOVE_COST_S = 0.05
"""The same for one worker."""
LANE_LOAD = 0.5
"""The member of a lane that does not decode yet counts as this share of another pipeline's stop."""


class Prompt:
    """It starts on its pipeline's workers, and keeps each one for as long as nothing else needs the board.

    The pipeline's later prompts may have other stops on those boards. The entrance paces them together.
    """

    def __init__(
        self, cell: Cell, boards: Boards, stream: ScheduledStream, position_s: float, now: float
    ) -> None:
        """position_s is the stop time of one of its positions at the full depth."""
        self.stream = stream
        self.pipeline: Pipeline | None = None
        self.lends_seat = False
        """Whether it waits so long that its lane's members count as spares."""
        self._cell, self._boards = cell, boards
        self._position_s = position_s
        self._arrival_time = now
        self._depth = -1
        """That of the pipeline when the prompt took its workers, or -1 if it has yet to."""
        self.update_progress()

    def update_progress(self) -> None:
        """Call after a change of the stream's requirements."""
        requirements = self.stream.requirements
        counts = requirements.finished_counts or (0,)
        self.unstarted_count = max(requirements.prefill_count + counts[-1] - max(counts), 0)
        self.work_s = self._position_s * self.unstarted_count
        self.deadline = self._arrival_time + DEADLINE_PER_POSITION_S * self.unstarted_count
        self.sort_key = (not requirements.is_resume, self.deadline)

    def join_pipeline(self, pipeline: Pipeline, keeps_workers: bool = False) -> None:
        self.pipeline, self._depth = pipeline, pipeline.depth if keeps_workers else -1

    def get_queue_time(self, prompts: Iterable["Prompt"]) -> float:
        """Return the work of prompts that precedes this one, and the time by which it delays the others."""
        scope = self.stream.requirements.scope
        return sum(
            other.work_s
            if other.sort_key < self.sort_key and other.stream.requirements.scope == scope
            else min(other.work_s, self.work_s)
            for other in prompts
            if other is not self
        )

    def describe_work(self, now: float) -> WaitingWork:
        item = self.stream.requirements
        return WaitingWork(item.scope, item.weight, self.work_s, self.deadline - now, item.is_resume)

    def get_copy_time(self) -> float:
        """Return the link time of one layer's rows."""
        costs, row_count = self._cell.context.costs, self.stream.requirements.context_length
        return costs.get_transmission_time(costs.kv_row_bytes) * (row_count - self.unstarted_count)

    def choose_workers(self, pipeline_loads: FloatArray) -> Workers:
        """pipeline_loads has each satellite's use by the pipelines, which is 1 for a stop of a busy one."""
        assert self.pipeline is not None
        pipeline, boards, requirements = self.pipeline, self._boards, self.stream.requirements
        planned = np.array(pipeline.workers)
        present = np.array(self.stream.prefill.workers) if self.stream.prefill.workers else planned
        is_working = self._cell.view.get_usable() & (boards.components == pipeline.region.component)
        is_finished, workers = self._find_finished_tasks(is_working[present]), present.copy()
        is_long = self.work_s > TRANSFER_COST_S + self.get_copy_time()
        if self._depth < 0 or (pipeline.depth > self._depth and is_long):
            workers, self._depth = np.where(is_finished, present, planned), pipeline.depth
        elif self.unstarted_count and pipeline.workers[0] not in requirements.full_satellites:
            workers[0] = planned[0]
        has_rows = (workers == present) & bool(self.stream.prefill.workers)
        if has_rows.all() and np.array_equal(workers, planned) and not requirements.full_satellites:
            return self.stream.prefill.workers
        loads = pipeline_loads.copy()
        loads[planned], loads[planned[0]] = 0, 1
        loads += LANE_LOAD * ~boards.is_spare
        free_counts = self._cell.budget.count_fitting_layers(requirements)
        is_owner = np.arange(len(workers)) % TASKS_PER_LAYER == ATTENTION_TASK
        np.subtract.at(free_counts, workers[is_owner & ~has_rows], 1)
        lacks_room = is_owner & ~has_rows & (free_counts[workers] < 0)
        lacks_room |= np.isin(workers, requirements.full_satellites)
        is_contested = (
            (workers != planned) & ~is_finished & ((loads[workers] >= LANE_LOAD) | ~is_working[workers])
        )
        for worker in dict.fromkeys(workers[lacks_room | is_contested].tolist()):
            is_moved = (workers == worker) & (lacks_room | is_contested)
            layer_count = int((is_moved & is_owner).sum())
            others = np.unique(workers[~(is_moved | is_finished)])
            costs = self._get_costs(worker, loads + np.bincount(others, minlength=len(loads)), layer_count)
            is_full = free_counts < layer_count
            is_full[list(requirements.full_satellites)], is_full[worker] = True, lacks_room[is_moved].any()
            workers[is_moved] = substitute = (costs + NO_MEMORY_COST * is_full).argmin()
            free_counts[substitute] -= layer_count
        return tuple(workers.tolist())

    def _find_finished_tasks(self, is_working: np.ndarray) -> np.ndarray:
        """Return whether each task's layer has no work left. is_working is by task."""
        requirements = self.stream.requirements
        if not requirements.finished_counts:
            return np.zeros_like(is_working)
        counts: IntArray = np.array(requirements.finished_counts)
        is_finished = counts >= requirements.prefill_count + counts[-1]
        is_finished[:-1] &= is_finished[1:]  # A layer's last quarters follow its report.
        return np.asarray(is_finished.repeat(TASKS_PER_LAYER) & is_working)

    def _get_costs(self, worker: int, loads: FloatArray, layer_count: int) -> FloatArray:
        """Return the time that the prompt would need with each satellite in place of worker."""
        assert self.pipeline is not None
        boards, work_s = self._boards, self._position_s * max(self.stream.requirements.prefill_count, 1)
        costs = work_s * (1 + loads) / boards.idle_shares**2 + 2 * boards.get_delays(worker)
        costs[worker] -= MOVE_COST_S + layer_count * self.get_copy_time()
        costs[(boards.rings != boards.rings[worker]) | (boards.kinds != boards.kinds[worker])] = np.inf
        return costs + boards.get_penalties(self.pipeline.region)
