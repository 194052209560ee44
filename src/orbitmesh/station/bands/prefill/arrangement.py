"""Fits pipelines to the sorted spares of each ring: their number, their depths and their stops."""

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import PipelineShape
from orbitmesh.station.bands.prefill.boards import Boards, Region
from orbitmesh.station.bands.prefill.layout_search import (
    STOP_DTYPE,
    assign_stops,
    count_unused_spares,
    search_hop_delays,
)
from orbitmesh.station.bands.prefill.pipeline import Pipeline, PipelineDepths
from orbitmesh.station.bands.scheduler.cell import Cell

IDLE_MOVE_FACTOR = 0.1
"""A pipeline without prompts gives way to the others."""
RESERVE_SHARE = 0.16
"""A pipeline opens or deepens only if this share of a full one's stops remains spare, so that it lasts."""
SHARED_MOVE_FACTOR = 2.0
"""A stop of a shared pipeline moves only to a board that is this many times faster."""


def resize_pipelines(
    boards: Boards, depths: PipelineDepths, region: Region, pipelines: list[Pipeline], spares: list[IntArray]
) -> None:
    """Sort pipelines along spares, and change their number and depths until they just fit.

    If not even one fits, one remains with depth 0.
    """
    kinds, ranks = [boards.kinds[keys] for keys in spares], boards.ranks
    starts = {
        item: int(np.searchsorted(ranks[spares[0]], np.median(ranks[list(item.workers)])))
        - len(depths.ring_stops[item.depth][0][0]) // 2
        for item in pipelines
    }
    pipelines.sort(key=starts.__getitem__)

    def count_unused() -> int:
        return min(
            count_unused_spares(
                ring_kinds,
                np.concatenate([depths.ring_stops[p.depth][ring][1] for p in pipelines], dtype=STOP_DTYPE),
            )
            for ring, ring_kinds in enumerate(kinds)
        )

    pipelines[:] = [item for item in pipelines if item.depth] or pipelines[:1]
    while pipelines and pipelines[0].depth and count_unused() < 0:
        smallest = min(pipelines, key=lambda item: (item.depth, item.backlog_s))
        smallest.depth -= 1
        if not smallest.depth and len(pipelines) > 1:
            pipelines.remove(smallest)
    stop_count = len(depths.ring_stops[depths.full_depth][0][0])
    while True:
        smallest = min(pipelines, key=lambda item: item.depth, default=Pipeline(region, depths.full_depth))
        if smallest.depth >= depths.full_depth:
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


def arrange_pipelines(
    cell: Cell, boards: Boards, depths: PipelineDepths, pipelines: list[Pipeline], spares: list[IntArray]
) -> None:
    """Give the stops of pipelines, which resize_pipelines has fitted to spares, their satellites."""
    stops = [depths.list_stops(pipeline) for pipeline in pipelines]
    graph, link_delays = cell.context.contact_plan.graph, cell.view.get_link_delays()
    move_factors = np.array([1 if item.backlog_s else IDLE_MOVE_FACTOR for item in pipelines])
    entry_delays = np.zeros((len(pipelines), len(boards.rings)))
    for ring, keys in enumerate(spares):
        indexes, templates = zip(*(depths.ring_stops[item.depth][ring] for item in pipelines), strict=True)
        counts, records = [len(item) for item in indexes], np.concatenate(templates, dtype=STOP_DTYPE)
        owners = np.repeat(np.arange(len(pipelines)), counts)
        records["satellite"] = np.concatenate([a[b] for a, b in zip(stops, indexes, strict=True)])
        records["move_cost_s"] *= move_factors[owners]
        records["entry_index"] = np.where(records["entry_index"] < 0, -1, owners)
        hop_delays = search_hop_delays(graph, link_delays, keys)
        satellites = assign_stops(keys, boards.kinds[keys], hop_delays, entry_delays, records)
        for index, part in enumerate(np.split(satellites, np.cumsum(counts)[:-1])):
            stops[index][indexes[index]] = part
            if ring + 1 < len(spares):
                entry_delays[index] = boards.get_delays(stops[index][indexes[index].max()])
    for pipeline, satellites in zip(pipelines, stops, strict=True):
        depths.set_stops(pipeline, satellites)


def place_stops(
    boards: Boards,
    shape: PipelineShape,
    stops: IntArray,
    stop_counts: IntArray,
    stop_costs: FloatArray,
    penalties: FloatArray,
    origin: int = -1,
) -> None:
    """Give each stop in turn the board that would be the fastest with it, whether or not that is a spare.

    stops has the present satellites or -1, and is updated with stop_counts. The other arrays are by
    satellite. The first stop is near origin, if that is a satellite.
    """
    for index, (ring, present) in enumerate(zip(shape.stop_rings, stops.tolist(), strict=True)):
        is_present, previous = np.arange(len(penalties)) == present, stops[index - 1] if index else origin
        stop_counts -= is_present
        costs = stop_costs * (stop_counts + 1) + (boards.get_delays(previous) if previous >= 0 else 0.0)
        costs = np.where(is_present, costs / SHARED_MOVE_FACTOR, costs) + penalties
        costs[boards.rings != ring] = np.inf
        if shape.needs_other_quarter[index]:
            costs[boards.kinds == boards.kinds[previous]] = np.inf
        stops[index] = costs.argmin()
        stop_counts[stops[index]] += 1
