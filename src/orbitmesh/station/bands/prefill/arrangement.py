"""Fits one pipeline to the free spares: whether they suffice, its first stops, and better ones."""

from itertools import pairwise

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.pipeline_shape import PipelineShape
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.boards import Boards
from orbitmesh.station.bands.prefill.layout_search import SLOT_DTYPE, search_order
from orbitmesh.station.bands.prefill.pipeline import Pipeline, PipelineDepths

MOVE_STALL_S = 0.1
"""The move of a stop stalls a pipeline's prompts for this long, plus the copy of a layer's rows."""
QUEUE_STALL_SHARE = 0.05
"""A stall also lengthens the queue, and so counts as longer by this share of the pipeline's backlog."""
MOVE_COST_SHARE = 0.02
"""A stall counts as this share of hop delay, which many more prompts have, as several stalls overlap."""
SHIFT_COST_S = 0.00003
"""Per stop by which a board's index changes. Chunks of the old and the new order then meet on it."""
STEP_FACTOR = 15
"""A search has this many steps, times the square of the stops."""
TEMPERATURE_FACTOR = 1.5


def _list_runs(shape: PipelineShape) -> list[range]:
    """Return the longest ranges of stops whose kinds must alternate."""
    starts = [index for index, needs_other in enumerate(shape.needs_other_quarter) if not needs_other]
    return [range(first, end) for first, end in pairwise([*starts, len(shape.stop_rings)])]


def count_unused_spares(shape: PipelineShape, counts: IntArray) -> int:
    """Return the fewest usable spares that shape leaves in a ring, or a negative number if it does not fit.

    counts is [ring, kind].
    """
    pair_counts = np.zeros(len(counts), np.int64)
    for run in _list_runs(shape):
        pair_counts[shape.stop_rings[run.start]] += len(run) // 2
    unused_counts = counts.sum(axis=1) - np.bincount(shape.stop_rings)
    limits = np.where(pair_counts, 2 * (counts.min(axis=1) - pair_counts), unused_counts)
    return int(np.minimum(unused_counts, limits).min())


def draw_stops(boards: Boards, shape: PipelineShape, is_free: np.ndarray, workers: Workers) -> IntArray:
    """Give each stop the nearest free spare, from the first of workers on. shape must fit."""
    is_free, stops = is_free.copy(), np.zeros(len(shape.stop_rings), np.int64)
    previous = workers[0] if workers else int(is_free.argmax())
    for run in _list_runs(shape):
        for index in run:
            is_allowed = is_free & (boards.rings == shape.stop_rings[index])
            if index > run.start:
                is_allowed &= boards.kinds != boards.kinds[previous]
            elif len(run) % 2:
                is_allowed &= boards.kinds == np.bincount(boards.kinds[is_allowed]).argmax()
            stops[index] = previous = int(np.where(is_allowed, boards.get_delays(previous), np.inf).argmin())
            is_free[previous] = False
    return stops


def improve_stops(
    boards: Boards, depths: PipelineDepths, pipeline: Pipeline, is_free: np.ndarray, seed: int
) -> IntArray:
    """Return stops with shorter hops, from those of pipeline and the free spares."""
    shape, stops = depths.shapes[pipeline.depth], depths.list_stops(pipeline)
    satellites = np.concatenate([stops, np.flatnonzero(is_free)])
    slots = np.zeros(len(satellites), SLOT_DTYPE)
    slots["ring"], slots["kind"], slots["entrance"] = boards.rings[satellites], boards.kinds[satellites], -1
    own, rings = slots[: len(stops)], np.array(shape.stop_rings)
    own["entrance"], own["needs_other_kind"] = 0, shape.needs_other_quarter
    own["first"], own["end"] = rings.searchsorted(rings), rings.searchsorted(rings, "right")
    if pipeline.backlog_s:
        stall_s = MOVE_STALL_S + pipeline.copy_s + QUEUE_STALL_SHARE * pipeline.backlog_s
        own["move_cost_s"], own["shift_cost_s"] = MOVE_COST_SHARE * stall_s, SHIFT_COST_S
    delays = np.array([boards.get_delays(key)[satellites] for key in satellites.tolist()])
    order = search_order(
        slots, delays, STEP_FACTOR * len(stops) ** 2, TEMPERATURE_FACTOR * depths.hop_s, seed
    )
    return np.asarray(satellites[order[: len(stops)]])
