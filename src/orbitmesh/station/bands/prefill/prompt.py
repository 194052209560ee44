"""A prompt in a pipeline: its remaining work, its wait, and its workers."""

from collections.abc import Iterable

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, OUTPUT_TASK, TASKS_PER_LAYER
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.tiers import is_prefill_urgent
from orbitmesh.satellite.bands.prefill.prompt_order import DEADLINE_PER_POSITION_S
from orbitmesh.station.bands.prefill.boards import MIN_IDLE_SHARE, NO_MEMORY_COST, Boards, Region
from orbitmesh.station.bands.prefill.pipeline import Pipeline
from orbitmesh.station.bands.scheduler.backlog import MAX_DELAY_S, WaitingWork
from orbitmesh.station.bands.scheduler.cached_rows import count_common_rows
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream

MAX_STARTED_PER_LAYER = 4
"""More positions between the first and the last layer are queued at a slow stop, and count as unstarted."""
SLOW_PROMPT_S = 4.0
"""A delay to a prompt that needs longer at its entrance counts in proportion, which shortens the tail."""
LOWER_TIER_SHARE = 0.1
"""A prompt of a lower tier delays another by about this share, with its overdue and its started chunks."""


class Prompt:
    def __init__(
        self, cell: Cell, boards: Boards, stream: ScheduledStream, position_s: float, now: float
    ) -> None:
        """position_s is the stop time of one of its positions at the full depth."""
        self.stream = stream
        self.pipeline: Pipeline | None = None
        self.own_workers: Workers = ()
        """If set, they replace the pipeline's, and the prompt is not in its queue (holder_pipeline.py and
        urgent_pipeline.py)."""
        self.lends_seat = False
        """Whether it waits so long that its lane's members count as spares."""
        self._cell, self._boards = cell, boards
        self._position_s = position_s
        self._arrival_time = now
        self._total_s = position_s * stream.requirements.prefill_count
        self.head_s = 0.0
        """Its share of the time for which it has been at the head of a queue."""
        self.update_progress()

    def update_progress(self) -> None:
        """Call after a change of the stream's requirements."""
        requirements = self.stream.requirements
        counts = requirements.finished_counts or (0,)
        started_count = min(max(counts) - counts[-1], MAX_STARTED_PER_LAYER * len(counts))
        self.unstarted_count = max(requirements.prefill_count - started_count, 0)
        self.work_s = self._position_s * self.unstarted_count
        self.deadline = self._arrival_time + DEADLINE_PER_POSITION_S * self.unstarted_count
        self.sort_key = (requirements.tier, not requirements.is_resume, self.deadline)
        self.is_urgent = is_prefill_urgent(requirements.tier, requirements.prefill_count)

    def get_queue_time(self, prompts: Iterable["Prompt"]) -> float:
        """Return the work of prompts that precedes this one, and the time by which it delays the others."""
        return sum(self._get_delay(other) for other in prompts if other is not self)

    def get_tail_cost(self, prompts: Iterable["Prompt"], now: float) -> float:
        """Return the extra cost of delaying the slowest of prompts. No key gives way for another's tail."""
        costs = (
            self._get_delay(other) * ((now - other._arrival_time + other.work_s) / SLOW_PROMPT_S - 1)
            for other in prompts
            if other.sort_key > self.sort_key
            and other.stream.requirements.scope == self.stream.requirements.scope
        )
        return max([0.0, *costs])

    def _get_delay(self, other: "Prompt") -> float:
        own_item, item = self.stream.requirements, other.stream.requirements
        if item.tier < own_item.tier or (other.sort_key < self.sort_key and item.scope == own_item.scope):
            return other.work_s
        return min(other.work_s, self.work_s) * (LOWER_TIER_SHARE if item.tier > own_item.tier else 1.0)

    def describe_work(self, now: float) -> WaitingWork:
        item = self.stream.requirements
        busy_s = (self._total_s - self.work_s) * (self.pipeline.slowdown if self.pipeline else 1.0)
        # busy_s is too low on late hosts, and head_s while the reports of overtaking prompts lag.
        running_s = max(busy_s, self.head_s)
        delay_s = now - self._arrival_time - running_s - max(running_s - MAX_DELAY_S, 0.0)
        slack_s = self.deadline - now
        return WaitingWork(item.scope, item.weight, self.work_s, slack_s, item.is_resume, item.tier, delay_s)

    def get_copy_time(self) -> float:
        """Return the link time of one layer's rows."""
        costs, requirements = self._cell.context.costs, self.stream.requirements
        row_count = requirements.count_copied_rows(self.unstarted_count)
        return costs.get_transmission_time(costs.kv_row_bytes) * row_count

    def count_unshared_rows(self, prompts: Iterable["Prompt"]) -> int:
        """Return the cached rows that the owners of prompts would have to copy for this one."""
        item = self.stream.requirements
        counts = (
            count_common_rows(item, other.stream.requirements) for other in prompts if other is not self
        )
        shared_count = max([item.spread_count, *counts]) - item.spread_count
        return max(item.count_copied_rows(self.unstarted_count) - shared_count, 0)

    def can_keep_workers(self, present: Workers, region: Region) -> bool:
        """Return False if one of present has failed, lacks memory, or has no time for the rest."""
        workers, requirements = list(present), self.stream.requirements
        needs_idle_time = requirements.prefill_count and not self.is_urgent
        is_starved = needs_idle_time and self._boards.idle_shares[workers].min() <= MIN_IDLE_SHARE
        is_full = not set(workers).isdisjoint(requirements.full_satellites)
        return not (is_starved or is_full or self._boards.get_penalties(region)[workers].any())

    def choose_workers(self) -> Workers:
        """Return the pipeline's workers, except in the finished layers, and where the rows do not fit."""
        assert self.pipeline is not None
        requirements, present = self.stream.requirements, self.stream.prefill.workers
        if self.own_workers:
            return self.own_workers
        if present == self.pipeline.workers and not requirements.full_satellites:
            return present
        if self.is_urgent and present and self.can_keep_workers(present, self.pipeline.region):
            return present  # It preempts a lane that has taken a stop, which is quicker than a replacement.
        workers, holders = np.array(self.pipeline.workers), np.array(present or [-1])
        penalties = self._boards.get_penalties(self.pipeline.region)
        workers = np.where(self._find_finished_tasks(penalties[holders] == 0), holders, workers)
        needs_room = (np.arange(len(workers)) % TASKS_PER_LAYER == ATTENTION_TASK) & (workers != holders)
        free_counts = self._cell.budget.count_fitting_layers(requirements)
        is_full = np.isin(workers, requirements.full_satellites)
        is_full[OUTPUT_TASK::TASKS_PER_LAYER] &= np.diff(workers)[ATTENTION_TASK::TASKS_PER_LAYER] != 0
        for task in np.flatnonzero(needs_room | is_full).tolist():
            if free_counts[workers[task]] <= 0:
                holder = present[task] if present else -1
                # An owner's substitute also takes its OUTPUT_TASK, which saves a stop.
                has_output = task % TASKS_PER_LAYER == ATTENTION_TASK and workers[task + 1] == workers[task]
                workers[task : task + 1 + has_output] = self._find_substitute(
                    workers, task, holder, penalties, free_counts > 0
                )
            free_counts[workers[task]] -= needs_room[task]
        return tuple(workers.tolist())

    def _find_finished_tasks(self, is_working: np.ndarray) -> np.ndarray:
        """Return whether each task's layer has no work left. is_working is by task."""
        requirements = self.stream.requirements
        if not (requirements.finished_counts and self.stream.prefill.workers):
            return np.zeros(1, bool)
        counts: IntArray = np.array(requirements.finished_counts)
        is_finished = counts >= requirements.prefill_count + counts[-1]
        is_finished[:-1] &= is_finished[1:]  # A layer's last quarters follow its report.
        # The workers of a layer hold complementary quarters, so they stay or go together.
        is_finished &= is_working.reshape(-1, TASKS_PER_LAYER).all(axis=1)
        return np.repeat(is_finished, TASKS_PER_LAYER)

    def _find_substitute(
        self, workers: IntArray, task: int, holder: int, penalties: FloatArray, has_room: np.ndarray
    ) -> int:
        """Return the fastest satellite with the blocks of workers[task]. holder is the present one, or -1."""
        boards, requirements, worker = self._boards, self.stream.requirements, workers[task]
        loads = np.bincount(np.unique(workers), minlength=len(has_room)) + boards.is_pinned
        loads[worker] = 0
        costs = self._position_s * requirements.prefill_count * (1 + loads) / boards.idle_shares**2
        costs += 2 * boards.get_delays(worker) + NO_MEMORY_COST * ~has_room
        if holder >= 0 and holder not in requirements.full_satellites:
            costs[holder] = self._position_s * requirements.prefill_count / boards.idle_shares[holder] ** 2
        return int(np.where(boards.find_equivalents(worker), costs + penalties, np.inf).argmin())


def record_head_time(queue: Iterable[Prompt], duration_s: float) -> None:
    """Divide duration_s by weight among the first prompt of each scope, in the lowest tier of queue."""
    prompts = sorted((prompt for prompt in queue if prompt.work_s), key=lambda prompt: prompt.sort_key)
    heads: dict[str, Prompt] = {}
    for prompt in prompts:
        if prompt.stream.requirements.tier == prompts[0].stream.requirements.tier:
            heads.setdefault(prompt.stream.requirements.scope, prompt)
    total_weight = sum(head.stream.requirements.weight for head in heads.values())
    for head in heads.values():
        head.head_s += duration_s * head.stream.requirements.weight / total_weight
