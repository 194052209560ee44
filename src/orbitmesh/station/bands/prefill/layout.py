"""The standing pipelines of a cell: how they follow its regions and its spares."""

from collections import Counter
from itertools import chain

import numpy as np

from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.arrangement import arrange_pipelines, place_stops, resize_pipelines
from orbitmesh.station.bands.prefill.boards import Boards, Region, Spares
from orbitmesh.station.bands.prefill.pipeline import TYPICAL_POSITION_COUNT, Pipeline, PipelineDepths
from orbitmesh.station.bands.scheduler.cell import Cell

SHIFT_STALL_S = 0.1
"""A shift of a pipeline's stops stalls it for this long, plus the copy of a layer's rows."""
QUEUE_STALL_SHARE = 0.05
"""A stall also lengthens the queue, and so counts as longer by this share of the pipeline's backlog."""
SHIFT_FACTOR = 2.0
"""Busy pipelines shift once their replaced stops have added this multiple of that stall to their hops."""
MIN_DEEPENING_GAIN_S = 2.0
"""A pipeline exceeds the full depth only to save this much of its backlog, beyond the copy of its rows."""
MIN_IDLE_PIPELINE_COUNT = 3
"""It also needs this many idle pipelines in its region. It takes the spares of one or two of them."""


class PipelineLayout:
    """Each region has pipelines on disjoint spares, or one shared pipeline if it has too few spares."""

    def __init__(self, cell: Cell, boards: Boards, depths: PipelineDepths) -> None:
        self.pipelines: list[Pipeline] = []
        self._cell, self._boards, self._depths = cell, boards, depths
        self._spares: dict[Region, Spares] = {}
        self._detour_s = 0.0
        """The hop delay that replacements have added since the last layout without a pinned pipeline."""

    def adopt_pipeline(self, model: str, workers: Workers) -> Pipeline:
        """Return the pipeline of an earlier scheduler's prompt, which may differ from it in a few stops."""
        satellites = set(workers)
        for pipeline in self.pipelines:
            if 2 * len(satellites.intersection(pipeline.workers)) > len(satellites):
                return pipeline
        depth = (
            1 if len(satellites) <= 1.5 * len(self._depths.shapes[1].stop_rings) else self._depths.full_depth
        )
        self.pipelines.append(Pipeline(Region(model, -1), depth, workers))
        self._spares = {}
        return self.pipelines[-1]

    def needs_repair(self, pipeline: Pipeline) -> bool:
        """Return whether a stop has been lost, or taken by a lane."""
        is_available = self._boards.is_spare if pipeline.depth else self._cell.view.get_usable()
        return pipeline.region not in self._spares or not is_available[list(pipeline.workers)].all()

    def update_pipelines(self, required_regions: set[Region]) -> None:
        """Give pipelines to every region with a usable satellite, and to required_regions."""
        no_spares: Spares = ((),) * self._cell.ring_count
        spares = dict.fromkeys(sorted(required_regions), no_spares)
        spares |= self._boards.list_spares()
        has_new_depth = self._follow_backlogs()
        if spares == self._spares and not has_new_depth and all(item.depth for item in self.pipelines):
            return
        groups: dict[Region, list[Pipeline]] = {region: [] for region in spares}
        for pipeline in self.pipelines:
            counts = Counter(self._boards.components[list(pipeline.workers)].tolist())
            component = max(counts, key=lambda key: (key >= 0, counts[key]))
            pipeline.region = Region(pipeline.region.model, component)
            groups.get(pipeline.region, []).append(pipeline)
        stall_s = sum(
            SHIFT_STALL_S + item.copy_s + QUEUE_STALL_SHARE * item.backlog_s
            for item in self.pipelines
            if item.backlog_s
        )
        if may_shift := self._detour_s >= SHIFT_FACTOR * stall_s:
            self._detour_s = 0.0
        self._boards.is_pinned[:] = False
        self.pipelines, self._spares = [], spares
        for region, pipelines in groups.items():
            is_free = np.zeros(len(self._boards.rings), bool)
            is_free[list(chain(*spares[region]))] = True
            busy = [item for item in pipelines if item.backlog_s and item.depth and not may_shift]
            pinned = self._pin_pipelines(busy, is_free)
            others = [item for item in pipelines if item not in pinned]
            free_spares = [
                np.array([key for key in keys if is_free[key]], np.int64) for keys in spares[region]
            ]
            resize_pipelines(self._boards, self._depths, region, others, free_spares)
            if others[0].depth:
                arrange_pipelines(self._cell, self._boards, self._depths, others, free_spares)
            elif pinned:
                others = []
            else:
                self._share_boards(others[0])
            self.pipelines += pinned + others

    def _follow_backlogs(self) -> bool:
        """Give a long backlog more stops per layer while others idle. Return whether a depth changed.

        Such a pipeline returns to the full depth when its backlog ends, or when no other one is idle.
        """
        depths, has_changed = self._depths, False
        idle_counts = Counter(
            item.region for item in self.pipelines if item.depth >= depths.full_depth and not item.backlog_s
        )
        for pipeline in sorted(self.pipelines, key=lambda item: -item.backlog_s):
            depth, region = pipeline.depth, pipeline.region
            if depth > depths.full_depth and not (pipeline.backlog_s and idle_counts[region]):
                pipeline.depth = depths.full_depth
            elif depth == depths.full_depth and idle_counts[region] >= MIN_IDLE_PIPELINE_COUNT:
                count = pipeline.backlog_s / depths.intervals[depth]
                durations = {n: depths.get_duration(n, count) for n in range(depth, len(depths.shapes))}
                best_depth = min(durations, key=durations.__getitem__)
                if durations[depth] - durations[best_depth] > MIN_DEEPENING_GAIN_S + pipeline.copy_s:
                    pipeline.depth = best_depth
                    idle_counts[region] -= 1
            has_changed |= pipeline.depth != depth
        return has_changed

    def _pin_pipelines(self, pipelines: list[Pipeline], is_free: np.ndarray) -> list[Pipeline]:
        """Return those of pipelines that keep their stops, or get a replacement, and take these from is_free.

        A shift of its stops would make every prompt of a pipeline wait for copies of its rows.
        """
        boards, pinned = self._boards, []
        pipelines.sort(key=lambda item: (-item.depth, -item.backlog_s))
        kinds = 2 * boards.rings + boards.kinds
        free_counts = np.bincount(kinds[is_free], minlength=2 * self._cell.ring_count)
        for pipeline in pipelines:
            stops = self._depths.list_stops(pipeline)
            counts = np.bincount(kinds[stops], minlength=len(free_counts))
            # An adopted pipeline may have the workers of a shared one, or of a prompt's finished layers.
            needs_other = np.array(self._depths.shapes[pipeline.depth].needs_other_quarter[1:], bool)
            is_valid = len(set(stops.tolist())) == len(stops) and np.diff(kinds[stops])[needs_other].all()
            if is_valid and (counts <= free_counts).all():
                free_counts -= counts
                is_kept = is_free[stops]
                is_free[stops] = False
                pinned.append((pipeline, stops, is_kept))
        for pipeline, stops, is_kept in pinned:
            for index in np.flatnonzero(~is_kept):
                neighbors = stops[max(index - 1, 0) : index + 2]
                delays = np.sum([boards.get_delays(key) for key in neighbors if key != stops[index]], axis=0)
                stops[index] = np.where(is_free & (kinds == kinds[stops[index]]), delays, np.inf).argmin()
                is_free[stops[index]] = False
                self._detour_s += max(delays[stops[index]] - 2 * self._depths.hop_s, 0.0)
            boards.is_pinned[stops] = True
            self._depths.set_stops(pipeline, stops)
        return [pipeline for pipeline, _, _ in pinned]

    def _share_boards(self, pipeline: Pipeline) -> None:
        boards, shape, stops = self._boards, self._depths.shapes[0], self._depths.list_stops(pipeline)
        stop_counts = np.bincount(stops[stops >= 0], minlength=len(boards.rings))
        stop_costs = TYPICAL_POSITION_COUNT * self._depths.intervals[0] / boards.idle_shares**2
        place_stops(boards, shape, stops, stop_counts, stop_costs, boards.get_penalties(pipeline.region))
        pipeline.workers = shape.list_workers(stops.tolist())
        load = float((stop_counts / boards.idle_shares).max())
        pipeline.slowdown = load * self._depths.intervals[0] / self._depths.intervals[self._depths.full_depth]
