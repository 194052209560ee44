"""The standing pipelines of a cell: how many there are, and the satellites of their stops."""

from collections import Counter
from dataclasses import dataclass
from itertools import chain

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import (
    ATTENTION_TASK,
    MAX_DEPTH,
    TASKS_PER_LAYER,
    PipelineShape,
    StopTime,
    create_pipeline_shape,
)
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.boards import Boards, Region, Spares
from orbitmesh.station.bands.prefill.layout_search import (
    STOP_DTYPE,
    assign_stops,
    count_unused_spares,
    search_hop_delays,
)
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_search import Records

OWNER_MOVE_COST_S = 0.008
STOP_MOVE_COST_S = 0.0024
"""Moving a stop with rows, or one without, costs as much as this hop delay."""
IDLE_MOVE_FACTOR = 0.1
"""A pipeline without prompts gives way to the others."""
RESERVE_SHARE = 0.16
"""A pipeline opens or deepens only if this share of a full one's stops remains spare, so that it lasts."""
TYPICAL_POSITION_COUNT = 64
"""Weighs a pipeline's stop time against its hops."""
SHIFT_STALL_S = 0.1
"""A shift of a pipeline's stops stalls it for this long, plus the copy of a layer's rows."""
QUEUE_STALL_SHARE = 0.05
"""A stall also lengthens the queue, and so counts as longer by this share of the pipeline's backlog."""
SHIFT_FACTOR = 2.0
"""Busy pipelines shift once their replaced stops have added this multiple of that stall to their hops."""
SHARED_MOVE_FACTOR = 2.0
"""A stop of a shared pipeline moves only to a board that is this many times faster."""


@dataclass(eq=False)
class Pipeline:
    region: Region
    depth: int
    """Its boards per layer. At 0 it is shared: a board may have several stops, or belong to a lane."""
    workers: Workers = ()
    slowdown: float = 1.0
    """Its stop time, relative to that of the full depth."""
    backlog_s: float = 0.0
    """The time that the full depth would need for its prompts. PrefillScheduler writes it, and copy_s."""
    copy_s: float = 0.0
    """The link time of the rows that one of its owners holds."""


class PipelineLayout:
    """Each region has pipelines on disjoint spares, or one shared pipeline if it has too few spares."""

    def __init__(self, cell: Cell, boards: Boards) -> None:
        assert cell.context.group_model is not None
        self.pipelines: list[Pipeline] = []
        self.hop_s = 2 * cell.context.group_model.get_hop_time()
        self._cell, self._boards = cell, boards
        rings, depths = cell.plans[0].layer_stage_indexes, range(MAX_DEPTH + 1)
        self._shapes = [create_pipeline_shape(rings, max(n, 1), boards.has_whole_experts) for n in depths]
        """By depth."""
        stop_times = [StopTime(cell.context.costs, shape.task_stops) for shape in self._shapes]
        self._intervals = [stop_time.get_interval(0, 1) for stop_time in stop_times]
        self._full_depth = min(
            depths[1:],
            key=lambda n: (
                TYPICAL_POSITION_COUNT * self._intervals[n] + self.hop_s * len(self._shapes[n].stop_rings)
            ),
        )
        self.stop_time = stop_times[self._full_depth]
        """That of the full depth."""
        self._stop_tasks = [_list_stop_tasks(shape) for shape in self._shapes]
        self._ring_stops = [
            [_describe_ring(shape, ring) for ring in range(cell.ring_count)] for shape in self._shapes
        ]
        """By depth and ring."""
        self._spares: dict[Region, Spares] = {}
        self._detour_s = 0.0
        """The hop delay that replacements have added since the last layout without a pinned pipeline."""

    def adopt_pipeline(self, model: str, workers: Workers) -> Pipeline:
        """Return the pipeline of an earlier scheduler's prompt, which may differ from it in a few stops."""
        satellites = set(workers)
        for pipeline in self.pipelines:
            if 2 * len(satellites.intersection(pipeline.workers)) > len(satellites):
                return pipeline
        depth = 1 if len(satellites) <= 1.5 * len(self._shapes[1].stop_rings) else self._full_depth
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
        if spares == self._spares and all(pipeline.depth for pipeline in self.pipelines):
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
            self._resize_pipelines(region, others, free_spares)
            if others[0].depth:
                self._arrange_pipelines(others, free_spares)
            elif pinned:
                others = []
            else:
                self._share_boards(others[0])
            self.pipelines += pinned + others

    def _pin_pipelines(self, pipelines: list[Pipeline], is_free: np.ndarray) -> list[Pipeline]:
        """Return those of pipelines that keep their stops, or get a replacement, and take these from is_free.

        A shift of its stops would make every prompt of a pipeline wait for copies of its rows.
        """
        boards, pinned = self._boards, []
        pipelines.sort(key=lambda item: (-item.depth, -item.backlog_s))
        kinds = 2 * boards.rings + boards.kinds
        free_counts = np.bincount(kinds[is_free], minlength=2 * self._cell.ring_count)
        for pipeline in pipelines:
            stops = self._list_stops(pipeline)
            counts = np.bincount(kinds[stops], minlength=len(free_counts))
            # An adopted pipeline may have the workers of a shared one, or of a prompt's finished layers.
            needs_other = np.array(self._shapes[pipeline.depth].needs_other_quarter[1:], bool)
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
                self._detour_s += max(delays[stops[index]] - 2 * self.hop_s, 0.0)
            boards.is_pinned[stops] = True
            self._set_stops(pipeline, stops)
        return [pipeline for pipeline, _, _ in pinned]

    def _set_stops(self, pipeline: Pipeline, stops: IntArray) -> None:
        pipeline.workers = self._shapes[pipeline.depth].list_workers(stops.tolist())
        pipeline.slowdown = self._intervals[pipeline.depth] / self._intervals[self._full_depth]

    def _arrange_pipelines(self, pipelines: list[Pipeline], spares: list[IntArray]) -> None:
        stops = [self._list_stops(pipeline) for pipeline in pipelines]
        graph, link_delays = self._cell.context.contact_plan.graph, self._cell.view.get_link_delays()
        move_factors = np.array([1 if item.backlog_s else IDLE_MOVE_FACTOR for item in pipelines])
        entry_delays = np.zeros((len(pipelines), len(self._boards.rings)))
        for ring, keys in enumerate(spares):
            indexes, templates = zip(*(self._ring_stops[item.depth][ring] for item in pipelines), strict=True)
            counts, records = [len(item) for item in indexes], np.concatenate(templates, dtype=STOP_DTYPE)
            owners = np.repeat(np.arange(len(pipelines)), counts)
            records["satellite"] = np.concatenate([a[b] for a, b in zip(stops, indexes, strict=True)])
            records["move_cost_s"] *= move_factors[owners]
            records["entry_index"] = np.where(records["entry_index"] < 0, -1, owners)
            hop_delays = search_hop_delays(graph, link_delays, keys)
            satellites = assign_stops(keys, self._boards.kinds[keys], hop_delays, entry_delays, records)
            for index, part in enumerate(np.split(satellites, np.cumsum(counts)[:-1])):
                stops[index][indexes[index]] = part
                if ring + 1 < len(spares):
                    entry_delays[index] = self._boards.get_delays(stops[index][indexes[index].max()])
        for pipeline, satellites in zip(pipelines, stops, strict=True):
            self._set_stops(pipeline, satellites)

    def _resize_pipelines(self, region: Region, pipelines: list[Pipeline], spares: list[IntArray]) -> None:
        """Sort pipelines along spares, and change their number and depths until they just fit."""
        kinds, ranks = [self._boards.kinds[keys] for keys in spares], self._boards.ranks
        starts = {
            item: int(np.searchsorted(ranks[spares[0]], np.median(ranks[list(item.workers)])))
            - len(self._ring_stops[item.depth][0][0]) // 2
            for item in pipelines
        }
        pipelines.sort(key=starts.__getitem__)

        def count_unused() -> int:
            return min(
                count_unused_spares(
                    ring_kinds,
                    np.concatenate([self._ring_stops[p.depth][ring][1] for p in pipelines], dtype=STOP_DTYPE),
                )
                for ring, ring_kinds in enumerate(kinds)
            )

        pipelines[:] = [item for item in pipelines if item.depth] or pipelines[:1]
        while pipelines and pipelines[0].depth and count_unused() < 0:
            smallest = min(pipelines, key=lambda item: (item.depth, item.backlog_s))
            smallest.depth -= 1
            if not smallest.depth and len(pipelines) > 1:
                pipelines.remove(smallest)
        stop_count = len(self._ring_stops[self._full_depth][0][0])
        while True:
            smallest = min(pipelines, key=lambda item: item.depth, default=Pipeline(region, self._full_depth))
            if smallest.depth == self._full_depth:
                ends = [0, *(starts[item] + stop_count for item in pipelines)]
                gaps = np.subtract([*(starts[item] for item in pipelines), len(spares[0])], ends)
                pipelines.insert(index := int(gaps.argmax()), smallest := Pipeline(region, 0))
                starts[smallest] = ends[index]
            smallest.depth += 1
            if count_unused() < int(RESERVE_SHARE * stop_count):
                smallest.depth -= 1
                if not smallest.depth and len(pipelines) > 1:
                    pipelines.remove(smallest)
                return

    def _share_boards(self, pipeline: Pipeline) -> None:
        """Give each stop in turn the board that would be the fastest with it."""
        boards, shape, stops = self._boards, self._shapes[0], self._list_stops(pipeline)
        penalties = boards.get_penalties(pipeline.region)
        stop_counts = np.bincount(stops[stops >= 0], minlength=len(penalties))
        stop_costs = TYPICAL_POSITION_COUNT * self._intervals[0] / boards.idle_shares**2
        for index, (ring, present) in enumerate(zip(shape.stop_rings, stops.tolist(), strict=True)):
            is_present = np.arange(len(penalties)) == present
            stop_counts -= is_present
            costs = stop_costs * (stop_counts + 1) + (boards.get_delays(stops[index - 1]) if index else 0.0)
            costs = np.where(is_present, costs / SHARED_MOVE_FACTOR, costs) + penalties
            costs[boards.rings != ring] = np.inf
            if shape.needs_other_quarter[index]:
                costs[boards.kinds == boards.kinds[stops[index - 1]]] = np.inf
            stops[index] = costs.argmin()
            stop_counts[stops[index]] += 1
        pipeline.workers = shape.list_workers(stops.tolist())
        load = float((stop_counts / boards.idle_shares).max())
        pipeline.slowdown = load * self._intervals[0] / self._intervals[self._full_depth]

    def _list_stops(self, pipeline: Pipeline) -> IntArray:
        """Return the present satellite of each stop at the pipeline's depth, or -1."""
        tasks = self._stop_tasks[pipeline.depth]
        return np.array(pipeline.workers)[tasks] if pipeline.workers else np.full(len(tasks), -1)


def _list_stop_tasks(shape: PipelineShape) -> IntArray:
    """Return a task of each stop, which is its attention task if it has one."""
    return np.array(
        [
            TASKS_PER_LAYER * layer + ATTENTION_TASK if layer >= 0 else shape.task_stops.index(stop)
            for stop, layer in enumerate(shape.stop_layers)
        ]
    )


def _describe_ring(shape: PipelineShape, ring: int) -> tuple[IntArray, Records]:
    """Return the ring's stops in the order of the spares, and their records.

    Every second ring runs backwards, so that each starts where the previous one ends.
    """
    indexes = np.flatnonzero(np.array(shape.stop_rings) == ring)
    records = np.zeros(len(indexes), STOP_DTYPE)
    records["move_cost_s"] = np.where(
        np.array(shape.stop_layers)[indexes] >= 0, OWNER_MOVE_COST_S, STOP_MOVE_COST_S
    )
    records["entry_index"][bool(ring) :] = -1
    needs_other_kind = np.array(shape.needs_other_quarter)[indexes[1:]]
    if ring % 2:
        indexes, records, needs_other_kind = indexes[::-1], records[::-1].copy(), needs_other_kind[::-1]
    records["needs_other_kind"][1:], records["is_first"][0] = needs_other_kind, True
    return indexes, records
