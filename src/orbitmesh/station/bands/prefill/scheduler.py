"""The scheduler's side of prefill: which streams get workers, and in which pipeline."""

import math
from collections.abc import Hashable, Iterator
from itertools import chain

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.protocol.prefill_messages import Workers, list_owners
from orbitmesh.protocol.scheduler_messages import Placement, StreamRequirements
from orbitmesh.station.bands.prefill.boards import Boards, Region
from orbitmesh.station.bands.prefill.chunk_size import choose_chunk_size
from orbitmesh.station.bands.prefill.holder_pipeline import plan_holder_pipeline
from orbitmesh.station.bands.prefill.layout import PipelineLayout
from orbitmesh.station.bands.prefill.layout_search import sum_hop_delays
from orbitmesh.station.bands.prefill.pipeline import Pipeline, PipelineDepths
from orbitmesh.station.bands.prefill.prompt import Prompt, record_head_time
from orbitmesh.station.bands.prefill.urgent_pipeline import plan_urgent_pipeline
from orbitmesh.station.bands.scheduler.backlog import (
    MAX_DELAY_S,
    MAX_SLACK_S,
    Backlog,
    PipelineQueue,
    WaitingWork,
)
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.recovery_limit import RecoveryLimit
from orbitmesh.station.bands.scheduler.scheduled_stream import PrefillAssignment, ScheduledStream

LAYOUT_INTERVAL_S = 0.25
"""The layout follows the spares this often, and at once if a prompt would have a stop that is not one."""
SEAT_LEAD_S = 2.0
MIN_LENDING_WAIT_S = 4.0
"""The lane of a prompt that waits longer counts as spares, until SEAT_LEAD_S before its last chunk starts."""
COPY_COST = 0.01
"""The cost of copying one position's rows over one second of route delay, in seconds."""
COLUMN_DELAY_S = 0.02
"""A copy along a ring shares its links with pairs, so each column counts as this much more delay."""
TRAILING_ROW_COUNT = 16
"""The new rows whose copy to the lane is not hidden behind the prefill."""
OVERRUN_COST = 10.0
"""The cost of each second of delay beyond both MAX_DELAY_S and the delay in the best pipeline."""
TRANSFER_COST_S = 2.0
"""A running prompt changes its pipeline only to save more than this, beyond the copy of its rows."""


class PrefillScheduler:
    """Writes ScheduledStream.prefill, and reserves the workers' KV memory in the cell's budget."""

    def __init__(self, cell: Cell) -> None:
        self._cell = cell
        self._boards = Boards(cell)
        self._depths = PipelineDepths(cell, self._boards.has_whole_experts)
        self._layout = PipelineLayout(cell, self._boards, self._depths)
        self._layout_time = self._schedule_time = -math.inf
        self._prompts: dict[ScheduledStream, Prompt] = {}
        self._queues: dict[Pipeline, list[Prompt]] = {}
        self._postponed: list[StreamRequirements] = []
        """The resumes that wait for the recovery limit."""

    def adopt_stream(self, stream: ScheduledStream, placement: Placement, now: float) -> bool:
        """Continue with an earlier scheduler's workers. Return False if one is outside the cell."""
        if not self._cell.has_satellites([placement.workers]):
            return False
        stream.prefill = PrefillAssignment(placement.workers, placement.job_number)
        if placement.workers:
            self._prompts[stream] = prompt = self._create_prompt(stream, now)
            if stream.requirements.prefill_count:
                prompt.pipeline = self._layout.adopt_pipeline(stream.requirements.model, placement.workers)
        return True

    def get_backlogs(self, now: float) -> dict[Hashable, Backlog]:
        """Return those that have a pipeline, by the result of find_region."""
        regions = dict.fromkeys(pipeline.region for pipeline in self._queues)
        return {region: self._get_backlog(region, now) for region in regions}

    def describe_work(self, stream: ScheduledStream, now: float) -> WaitingWork:
        """Return the work of a stream that has no prompt here yet."""
        return self._create_prompt(stream, now).describe_work(now)

    def find_region(self, stream: ScheduledStream) -> Region:
        """The workers must reach the lane's members or, without any that work, the station."""
        components, groups = self._boards.components, stream.placement.lane.groups if stream.placement else ()
        members = (key for key in chain(*groups) if components[key] >= 0)
        if (origin := next(members, None)) is None:
            delays = np.minimum(self._cell.view.get_route_delays(stream.station), 1.0)
            origin = int(np.argmin(delays + 2 * (components < 0)))
        return Region(stream.requirements.model, components.item(origin))

    def list_pipelines(self) -> list[tuple[int, ...]]:
        """Return the satellites of each pipeline, in the order of their first stops."""
        return [tuple(dict.fromkeys(pipeline.workers)) for pipeline in self._layout.pipelines]

    def schedule(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        """streams are all those with a lane. Yields after each search."""
        for queue in self._queues.values():
            record_head_time(queue, now - self._schedule_time)
        self._schedule_time = now
        self._update_prompts(streams, now)
        prompts = list(self._prompts.values())
        is_review = now >= self._layout_time + LAYOUT_INTERVAL_S
        if not (prompts or is_review):
            return
        self._update_boards(streams)
        regions = {prompt: self.find_region(prompt.stream) for prompt in prompts}
        self._update_queues()
        if is_review or self._needs_layout(regions):
            self._layout_time = now
            self._layout.update_pipelines(set(regions.values()))
            self._update_queues()
            yield
        for prompt in sorted(prompts, key=lambda item: item.sort_key):
            if (
                prompt.pipeline not in self._queues
                or prompt.pipeline.region != regions[prompt]
                or (prompt.own_workers and not prompt.can_keep_workers(prompt.own_workers, regions[prompt]))
            ):
                self._join_pipeline(prompt, self._choose_pipeline(prompt, regions[prompt], now)[0])
                self._consider_own_workers(prompt)
                yield
        if is_review:
            self._transfer_prompt(now)
        for prompt in prompts:
            self._update_stream(prompt, prompt.choose_workers(), now)

    def _update_prompts(self, streams: list[ScheduledStream], now: float) -> None:
        """A partition makes many streams lose their rows at once, so those get workers oldest first."""
        prompts, waiting = {}, []
        for stream in streams:
            requirements = stream.requirements
            # A job stays open while the lane copies its rows, and may still lose a worker.
            has_job = requirements.prefill_count or requirements.finished_counts
            if has_job and stream in self._prompts and requirements.job_number == stream.prefill.job_number:
                prompts[stream] = self._prompts[stream]
                prompts[stream].update_progress()
                continue
            if stream.prefill.workers:
                stream.prefill.workers = ()
                stream.update_placement(self._cell.view)
            if requirements.prefill_count:
                waiting.append(stream)
            else:
                self._set_postponed_time(stream, None)
        limit = RecoveryLimit((stream.requirements for stream in prompts), len(streams))
        times = {item: now if (time := item.prefill.postponed_time) is None else time for item in waiting}
        # A stream that only restarts its job keeps its turn.
        waiting.sort(
            key=lambda item: (item not in self._prompts, times[item], item.requirements.prefill_count)
        )
        for stream in waiting:
            if limit.may_start(stream.requirements):
                limit.record_start(stream.requirements)
                stream.prefill.job_number = stream.requirements.job_number
                prompts[stream] = self._create_prompt(stream, now)
            self._set_postponed_time(stream, None if stream in prompts else times[stream])
        self._prompts = prompts
        self._postponed = [stream.requirements for stream in waiting if stream not in prompts]

    def _set_postponed_time(self, stream: ScheduledStream, time: float | None) -> None:
        if time != stream.prefill.postponed_time:
            stream.prefill.postponed_time = time
            stream.update_placement(self._cell.view)

    def _create_prompt(self, stream: ScheduledStream, now: float) -> Prompt:
        length, count = stream.requirements.context_length, stream.requirements.prefill_count
        size = choose_chunk_size(self._cell.context, count, 0.0)
        position_s = self._depths.stop_time.get_interval(length - count // 2, size) / size
        return Prompt(self._cell, self._boards, stream, position_s, now)

    def _update_boards(self, streams: list[ScheduledStream]) -> None:
        busy_lanes = (item.lane for item in streams if item.lane and not item.requirements.prefill_count)
        due_lanes = (stream.lane for stream, prompt in self._prompts.items() if not prompt.lends_seat)
        self._boards.update_boards(busy_lanes, filter(None, chain(due_lanes, (s.next_lane for s in streams))))

    def _get_backlog(self, region: Region, now: float, omitted: Prompt | None = None) -> Backlog:
        works = {
            prompt: prompt.describe_work(now)
            for stream, prompt in self._prompts.items()
            if stream.requirements.prefill_count and prompt is not omitted
            if prompt.pipeline and prompt.pipeline.region == region
        }
        position_s = self._depths.stop_time.get_interval(0, 1)
        postponed = [
            WaitingWork(
                item.scope, item.weight, position_s * item.prefill_count, MAX_SLACK_S, True, item.tier
            )
            for item in self._postponed
            if item.model == region.model
        ]
        queues = [
            PipelineQueue(pipeline.slowdown, tuple(works[prompt] for prompt in prompts if prompt in works))
            for pipeline, prompts in self._queues.items()
            if pipeline.region == region
        ]
        speed = sum(1 / queue.slowdown for queue in queues)
        return Backlog([*works.values(), *postponed], speed, position_s, queues)

    def _update_queues(self) -> None:
        self._queues = {pipeline: [] for pipeline in self._layout.pipelines}
        for prompt in self._prompts.values():
            is_queued = prompt.stream.requirements.prefill_count and not prompt.own_workers
            if prompt.pipeline in self._queues and is_queued:
                self._queues[prompt.pipeline].append(prompt)
        for pipeline, prompts in self._queues.items():
            pipeline.backlog_s = sum(max(prompt.work_s, self._depths.hop_s) for prompt in prompts)
            pipeline.copy_s = sum(prompt.get_copy_time() for prompt in prompts)

    def _needs_layout(self, regions: dict[Prompt, Region]) -> bool:
        return any(
            prompt.pipeline not in self._queues or prompt.pipeline.region != region
            for prompt, region in regions.items()
        ) or any(map(self._layout.needs_repair, {prompt.pipeline for prompt in regions if prompt.pipeline}))

    def _choose_pipeline(self, prompt: Prompt, region: Region, now: float) -> tuple[Pipeline, float]:
        """Return the pipeline with the least cost in seconds, and that cost."""
        stream, boards = prompt.stream, self._boards
        assert stream.placement is not None
        requirements, origin = stream.requirements, stream.placement.lane.groups[0][0]
        trailing_costs = TRAILING_ROW_COUNT * self._get_copy_costs(origin)
        history_costs = np.zeros(len(boards.rings))
        if requirements.anchor in self._cell.view.coordinates:
            history_costs = stream.get_missing_shares() * self._get_copy_costs(requirements.anchor)
        # A substitute for an owner without memory has other work, and halves the prompt's speed.
        lacks_room = self._cell.budget.count_fitting_layers(requirements) <= 0
        graph, link_delays = self._cell.context.contact_plan.graph, self._cell.view.get_link_delays()
        costs, pipelines = {}, [item for item in self._queues if item.region == region]
        delays = self._get_backlog(region, now, prompt).predict_delays(prompt.describe_work(now), 1.0)
        for pipeline, delay_s in zip(pipelines, delays, strict=True):
            owners = list(list_owners(pipeline.workers))
            row_count = prompt.count_unshared_rows(self._queues[pipeline])
            costs[pipeline] = (
                self._get_time(prompt, pipeline) * (1 + lacks_room[owners].any())
                + pipeline.slowdown * prompt.get_tail_cost(self._queues[pipeline], now)
                + OVERRUN_COST * max(delay_s - max(MAX_DELAY_S, min(delays)), 0.0)
                + sum_hop_delays(graph, link_delays, self._depths.list_stops(pipeline))
                + float((trailing_costs[owners] + row_count * history_costs[owners]).mean())
            )
        return min(costs.items(), key=lambda item: item[1])

    def _get_copy_costs(self, source: int) -> FloatArray:
        """Return the cost of copying one position's rows from source to each satellite."""
        columns = self._boards.columns
        delays = self._boards.get_delays(source) + COLUMN_DELAY_S * abs(columns - columns[source])
        return np.asarray(COPY_COST * delays)

    def _consider_own_workers(self, prompt: Prompt) -> None:
        """Take the prompt out of its pipeline's queue, if its prefix's holders or other lanes are quicker."""
        stream, pipeline = prompt.stream, prompt.pipeline
        assert pipeline is not None
        prompt.own_workers = ()
        if not stream.requirements.prefill_count or (stream.copy_times is None and not prompt.is_urgent):
            return
        others = (set(item.own_workers) for item in self._prompts.values())
        prompt_counts = np.bincount(np.fromiter(chain(*others), np.int64), minlength=len(self._boards.rings))
        cell, boards, wait_s = self._cell, self._boards, self._get_time(prompt, pipeline)
        if stream.copy_times is not None:
            option = plan_holder_pipeline(cell, boards, stream, pipeline.region, prompt_counts)
            copy_s = float(stream.copy_times[list(list_owners(pipeline.workers))].mean())
            prompt.own_workers = option.workers if option and option.duration_s < wait_s + copy_s else ()
        if prompt.is_urgent and not prompt.own_workers:
            prompt.own_workers = plan_urgent_pipeline(
                cell, boards, self._depths, prompt, wait_s, prompt_counts
            )
        if prompt.own_workers:
            self._queues[pipeline].remove(prompt)

    def _get_time(self, prompt: Prompt, pipeline: Pipeline) -> float:
        return pipeline.slowdown * (prompt.work_s + prompt.get_queue_time(self._queues[pipeline]))

    def _join_pipeline(self, prompt: Prompt, pipeline: Pipeline) -> None:
        if prompt.pipeline and prompt in self._queues.get(prompt.pipeline, ()):
            self._queues[prompt.pipeline].remove(prompt)
        prompt.pipeline = pipeline
        self._queues[pipeline].append(prompt)

    def _transfer_prompt(self, now: float) -> None:
        """If a pipeline is idle, offer it to the prompt that would take the longest."""
        idle_regions = {pipeline.region for pipeline, prompts in self._queues.items() if not prompts}
        times = [
            (self._get_time(prompt, pipeline), prompt, pipeline)
            for pipeline, prompts in self._queues.items()
            if pipeline.region in idle_regions
            for prompt in prompts
        ]
        if times:
            time_s, prompt, present = max(times, key=lambda item: item[0])
            if time_s > TRANSFER_COST_S:
                pipeline, cost_s = self._choose_pipeline(prompt, present.region, now)
                if cost_s + TRANSFER_COST_S + prompt.get_copy_time() < time_s and pipeline is not present:
                    self._join_pipeline(prompt, pipeline)

    def _update_stream(self, prompt: Prompt, workers: Workers, now: float) -> None:
        assert prompt.pipeline is not None
        stream, own_s = prompt.stream, prompt.pipeline.slowdown * prompt.work_s
        remaining_s = self._get_time(prompt, prompt.pipeline) if prompt.work_s else 0.0
        prompt.lends_seat |= remaining_s - own_s > MIN_LENDING_WAIT_S and not prompt.own_workers
        prompt.lends_seat &= remaining_s > SEAT_LEAD_S
        stream.prefill.end_time = now + remaining_s
        self._cell.budget.add_workers(stream.requirements, workers)
        if workers != stream.prefill.workers:
            stream.prefill.workers = workers
            stream.update_placement(self._cell.view)
