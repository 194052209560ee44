"""The standing pipelines of a cell: how they follow its regions and its spares."""

from collections import Counter

import numpy as np

from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.arrangement import count_unused_spares, draw_stops, improve_stops
from orbitmesh.station.bands.prefill.boards import Boards, Region
from orbitmesh.station.bands.prefill.layout_search import sum_hop_delays
from orbitmesh.station.bands.prefill.pipeline import TYPICAL_POSITION_COUNT, Pipeline, PipelineDepths
from orbitmesh.station.bands.scheduler.cell import Cell

RESERVE_SHARE = 0.08
"""A pipeline opens or deepens only if each ring keeps this share of a full one's stops free, so that it lasts."""
SEARCH_SHARE = 0.05
"""A pipeline's order is searched again once its hops have grown by this share."""
SHARED_MOVE_FACTOR = 2.0
"""A stop of a shared pipeline moves only to a board that is this many times faster."""


class PipelineLayout:
    """Each region has pipelines on disjoint spares, or one shared pipeline if it has too few spares."""

    def __init__(self, cell: Cell, boards: Boards, depths: PipelineDepths) -> None:
        self.pipelines: list[Pipeline] = []
        self._cell, self._boards, self._depths = cell, boards, depths
        self._free_spares: dict[Region, np.ndarray] = {}
        """By region, whether each satellite is a spare without a stop."""
        self._search_count = 0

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
        self._free_spares = {}
        return self.pipelines[-1]

    def needs_repair(self, pipeline: Pipeline) -> bool:
        """Return whether a stop has been lost, or taken by a lane."""
        is_available = self._boards.is_spare if pipeline.depth else self._cell.view.get_usable()
        return pipeline.region not in self._free_spares or not is_available[list(pipeline.workers)].all()

    def update_pipelines(self, required_regions: set[Region]) -> None:
        """Give pipelines to every region with a usable satellite, and to required_regions."""
        spares = {region: np.zeros_like(self._boards.is_spare) for region in sorted(required_regions)}
        spares |= self._boards.list_spares()
        groups: dict[Region, list[Pipeline]] = {region: [] for region in spares}
        for pipeline in self.pipelines:
            counts = Counter(self._boards.components[list(pipeline.workers)].tolist())
            component = max(counts, key=lambda key: (key >= 0, counts[key]))
            pipeline.region = Region(pipeline.region.model, component)
            groups.get(pipeline.region, []).append(pipeline)
        self._boards.is_pinned[:] = False
        self.pipelines, self._free_spares = [], spares
        for region, pipelines in groups.items():
            pipelines.sort(key=lambda item: (-item.depth, -item.backlog_s))
            kept = self._repair_pipelines([item for item in pipelines if item.depth], spares[region])
            others = [item for item in pipelines if item not in kept]
            self.pipelines += self._grow_pipelines(region, kept, others, spares[region])
        graph, link_delays = self._cell.context.contact_plan.graph, self._cell.view.get_link_delays()
        for pipeline in self.pipelines:
            stops = self._depths.list_stops(pipeline)
            self._boards.is_pinned[stops] = bool(pipeline.depth and pipeline.backlog_s)
            pipeline.hops_s = sum_hop_delays(graph, link_delays, stops)
            pipeline.searched_hops_s = min(pipeline.searched_hops_s, pipeline.hops_s)

    def improve_pipeline(self) -> None:
        """Call after update_pipelines. Search a better order for the pipeline whose hops have grown most."""
        due = (
            item
            for item in self.pipelines
            if item.depth and item.hops_s > (1 + SEARCH_SHARE) * item.searched_hops_s
        )
        if pipeline := max(due, key=lambda item: item.hops_s - item.searched_hops_s, default=None):
            self._search_count += 1
            is_free, old_stops = self._free_spares[pipeline.region], self._depths.list_stops(pipeline)
            stops = improve_stops(self._boards, self._depths, pipeline, is_free, self._search_count)
            is_free[old_stops], is_free[stops] = True, False
            self._depths.set_stops(pipeline, stops)
            graph, link_delays = self._cell.context.contact_plan.graph, self._cell.view.get_link_delays()
            pipeline.searched_hops_s = pipeline.hops_s = sum_hop_delays(graph, link_delays, stops)

    def _repair_pipelines(self, pipelines: list[Pipeline], is_free: np.ndarray) -> list[Pipeline]:
        """Return those of pipelines that keep or can replace each stop, and take their stops from is_free."""
        boards, repairs, free_counts = self._boards, [], self._boards.count_by_blocks(is_free)
        for pipeline in pipelines:
            stops = self._depths.list_stops(pipeline)
            counts = boards.count_by_blocks(stops)
            # An adopted pipeline may have the workers of a shared one, or of a prompt's finished layers.
            needs_other = np.array(self._depths.shapes[pipeline.depth].needs_other_quarter[1:], bool)
            is_valid = (
                len(set(stops.tolist())) == len(stops) and np.diff(boards.kinds[stops])[needs_other].all()
            )
            if is_valid and (counts <= free_counts).all():
                free_counts -= counts
                repairs.append((pipeline, stops, np.flatnonzero(~is_free[stops])))
                is_free[stops] = False
        for pipeline, stops, indexes in repairs:
            for index in indexes:
                neighbors = stops[max(index - 1, 0) : index + 2]
                delays = np.sum([boards.get_delays(key) for key in neighbors if key != stops[index]], axis=0)
                stops[index] = np.where(
                    is_free & boards.find_equivalents(stops[index]), delays, np.inf
                ).argmin()
                is_free[stops[index]] = False
            self._depths.set_stops(pipeline, stops)
        return [pipeline for pipeline, _, _ in repairs]

    def _grow_pipelines(
        self, region: Region, pipelines: list[Pipeline], others: list[Pipeline], is_free: np.ndarray
    ) -> list[Pipeline]:
        """Deepen the last of pipelines and add more while they fit, first those of others. Return them all."""
        depths = self._depths
        reserve = int(RESERVE_SHARE * len(depths.shapes[depths.full_depth].stop_rings))
        while True:
            is_open = is_free.copy()
            if is_deepened := bool(pipelines) and pipelines[-1].depth < depths.full_depth:
                pipeline = pipelines[-1]
                is_open[list(pipeline.workers)] = True
            else:
                pipeline = others.pop(0) if others else Pipeline(region, 0)
            counts = self._boards.count_by_blocks(is_open)
            fitting_depths = (
                depth
                for depth in range(depths.full_depth, pipeline.depth if is_deepened else 0, -1)
                if count_unused_spares(depths.shapes[depth], counts)
                >= (reserve if depth > pipeline.depth else 0)
            )
            if not (depth := next(fitting_depths, 0)):
                break
            stops = draw_stops(self._boards, depths.shapes[depth], is_open, pipeline.workers)
            is_free[:] = is_open
            is_free[stops], pipeline.depth, pipeline.searched_hops_s = False, depth, 0.0
            depths.set_stops(pipeline, stops)
            pipelines += [] if is_deepened else [pipeline]
        if not pipelines:
            pipeline.depth = 0
            self._share_boards(pipeline)
        return pipelines or [pipeline]

    def _share_boards(self, pipeline: Pipeline) -> None:
        """Give each stop in turn the board that would be the fastest with it."""
        boards, shape, stops = self._boards, self._depths.shapes[0], self._depths.list_stops(pipeline)
        penalties = boards.get_penalties(pipeline.region)
        stop_counts = np.bincount(stops[stops >= 0], minlength=len(penalties))
        stop_costs = TYPICAL_POSITION_COUNT * self._depths.intervals[0] / boards.idle_shares**2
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
        pipeline.slowdown = load * self._depths.intervals[0] / self._depths.intervals[self._depths.full_depth]
