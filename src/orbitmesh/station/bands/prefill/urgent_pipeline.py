"""A pipeline for one short priority prompt, on the boards next to its lane, whose passes it preempts."""

from itertools import chain

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.station.bands.prefill.arrangement import place_stops
from orbitmesh.station.bands.prefill.boards import NO_MEMORY_COST, Boards
from orbitmesh.station.bands.prefill.layout_search import sum_hop_delays
from orbitmesh.station.bands.prefill.pipeline import PipelineDepths
from orbitmesh.station.bands.prefill.prompt import Prompt
from orbitmesh.station.bands.scheduler.cell import Cell

MAX_WAIT_RATIO = 1.5
"""Such a pipeline delays one token of each stream on its boards by the prompt's work. It is therefore used
only if the standing one would take this many times as long (journal/service-tiers.md)."""


def plan_urgent_pipeline(
    cell: Cell, boards: Boards, depths: PipelineDepths, prompt: Prompt, wait_s: float, prompt_counts: IntArray
) -> Workers:
    """Return the prompt's own workers, or none if prompt.pipeline is fast enough.

    wait_s is its time at that pipeline's entrance. prompt_counts is as in plan_holder_pipeline.
    """
    stream, shape = prompt.stream, depths.shapes[depths.full_depth]
    assert prompt.pipeline is not None and stream.placement is not None
    graph, link_delays = cell.context.contact_plan.graph, cell.view.get_link_delays()
    compute_s = len(shape.stop_rings) * depths.intervals[depths.full_depth]
    standing_s = wait_s + compute_s + sum_hop_delays(graph, link_delays, depths.list_stops(prompt.pipeline))
    if standing_s <= MAX_WAIT_RATIO * (prompt.work_s + compute_s):
        return ()
    penalties = boards.get_penalties(prompt.pipeline.region)
    penalties += NO_MEMORY_COST * (cell.budget.count_fitting_layers(stream.requirements) <= 0)
    stops, stop_counts = np.full(len(shape.stop_rings), -1), prompt_counts.copy()
    stop_costs, groups = np.full(len(penalties), prompt.work_s), stream.placement.lane.groups
    stop_counts[list(chain(*groups))] += 1  # Its first pass runs there meanwhile.
    place_stops(boards, shape, stops, stop_counts, stop_costs, penalties, groups[0][0])
    own_s = prompt.work_s * stop_counts[stops].max() + compute_s + sum_hop_delays(graph, link_delays, stops)
    is_faster = MAX_WAIT_RATIO * own_s < standing_s and not penalties[stops].any()
    return shape.list_workers(stops.tolist()) if is_faster else ()
