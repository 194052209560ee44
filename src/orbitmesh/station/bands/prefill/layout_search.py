"""The assignment of one ring's stops to a subsequence of its sorted spares, as compiled pure functions.

A satellite's kind is 0 or 1, and satellites of different kinds lack different quarters of the experts.
"""

from typing import Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray, LinkGraph, continue_search, create_search
from orbitmesh.station.bands.scheduler.lane_search import Records

STOP_DTYPE: Final = np.dtype(
    [
        ("is_first", np.bool_),  # Whether the previous record belongs to another pipeline.
        ("needs_other_kind", np.bool_),  # Than the satellite of the previous record.
        ("satellite", np.int64),  # The present one, or -1.
        ("move_cost_s", np.float64),
        ("entry_index", np.int64),  # For the stop that follows another ring, its row of entry_delays, or -1.
    ]
)
SUCCESSOR_COUNT: Final = 9
"""The delays from a spare are searched to this many of the next spares."""
MAX_VISIT_COUNT: Final = 150
"""Those searches end after this many satellites."""
DISTANT_HOP_S: Final = 0.06
"""The delay that is assumed beyond either limit."""


@compile_cached
def search_hop_delays(graph: LinkGraph, link_delays: FloatArray, spares: IntArray) -> FloatArray:
    """Return [spare, skipped spares]: the route delay to a later spare."""
    delays = np.full((len(spares), SUCCESSOR_COUNT), DISTANT_HOP_S)
    search = create_search(len(graph.offsets) - 1)
    for index, spare in enumerate(spares):
        heap, visit_budget = [(0.0, spare, -1)], MAX_VISIT_COUNT
        for skip_count, target in enumerate(spares[index + 1 : index + 1 + SUCCESSOR_COUNT]):
            visit_budget = continue_search(graph, link_delays, search, index, heap, target, visit_budget)
            if search.numbers[target] == index:
                delays[index, skip_count] = search.delays[target]
    return delays


@compile_cached
def sum_hop_delays(graph: LinkGraph, link_delays: FloatArray, stops: IntArray) -> float:
    """Return the sum of the route delays between consecutive stops."""
    search, total_s = create_search(len(graph.offsets) - 1), 0.0
    for index, stop in enumerate(stops[1:]):
        continue_search(graph, link_delays, search, index, [(0.0, stops[index], -1)], stop, -1)
        total_s += search.delays[stop] if search.numbers[stop] == index else DISTANT_HOP_S
    return total_s


@compile_cached
def count_unused_spares(kinds: IntArray, stops: Records) -> int:
    """Return the spares after the last stop if each takes the first possible one, or a negative number."""
    index = -1
    for stop in stops:
        previous, index = index, index + 1
        while stop.needs_other_kind and index < len(kinds) and kinds[index] == kinds[previous]:
            index += 1
    return len(kinds) - 1 - index


@compile_cached
def assign_stops(
    spares: IntArray, kinds: IntArray, hop_delays: FloatArray, entry_delays: FloatArray, stops: Records
) -> IntArray:
    """Return the satellite of each stop, with the least sum of hop delays and move costs.

    entry_delays is [entry index, satellite]. count_unused_spares must not be negative.
    """
    width = len(spares) - len(stops) + 1  # Stop i has spare i + offset, for an offset below width.
    costs, choices = np.zeros(width), np.zeros((len(stops), width), np.int64)
    for index in range(len(stops)):
        stop, previous_costs = stops[index], costs.copy()
        distant_costs, distant_offsets = np.full(2, np.inf), np.zeros(2, np.int64)  # By kind.
        near_count = 0 if stop.is_first else SUCCESSOR_COUNT
        for offset in range(width):
            spare, best_cost = spares[index + offset], np.inf
            if offset >= near_count:
                distant = offset - near_count
                distant_kind = kinds[max(index - 1 + distant, 0)]
                if previous_costs[distant] < distant_costs[distant_kind]:
                    distant_costs[distant_kind], distant_offsets[distant_kind] = (
                        previous_costs[distant],
                        distant,
                    )
            excluded_kind = kinds[index + offset] if stop.needs_other_kind else -1
            for kind in range(2):
                cost = distant_costs[kind] + (0.0 if stop.is_first else DISTANT_HOP_S)
                if kind != excluded_kind and cost < best_cost:
                    best_cost, choices[index, offset] = cost, distant_offsets[kind]
            for other in range(max(offset - near_count + 1, 0), offset + 1):
                cost = previous_costs[other] + hop_delays[index - 1 + other, offset - other]
                if kinds[index - 1 + other] != excluded_kind and cost < best_cost:
                    best_cost, choices[index, offset] = cost, other
            costs[offset] = best_cost + (0.0 if spare == stop.satellite else stop.move_cost_s)
            if stop.entry_index >= 0:
                costs[offset] += entry_delays[stop.entry_index, spare]
    satellites, chosen = np.zeros(len(stops), np.int64), int(costs.argmin())
    for index in range(len(stops) - 1, -1, -1):
        satellites[index], chosen = spares[index + chosen], choices[index, chosen]
    return satellites


def compile_layout_search(graph: LinkGraph) -> None:
    """Compile now, so that a station that becomes the scheduler does not wait for the compiler."""
    spares, stops = np.zeros(0, np.int64), np.zeros(0, STOP_DTYPE)
    count_unused_spares(spares, stops)
    sum_hop_delays(graph, np.zeros(1), spares)
    assign_stops(spares, spares, search_hop_delays(graph, np.zeros(1), spares), np.zeros((0, 0)), stops)
