"""Shortens the hops of some pipelines by simulated annealing, as compiled pure functions.

The search permutes boards over slots. A slot is a pipeline's stop, or holds a spare without one.
Board i starts in slot i.
"""

import math
from typing import Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray, LinkGraph, continue_search, create_search
from orbitmesh.station.bands.scheduler.lane_search import Records

SLOT_DTYPE: Final = np.dtype(
    [
        ("ring", np.int64),
        ("kind", np.int64),  # Of the board that starts here. The two kinds lack different quarters.
        ("entrance", np.int64),  # The first slot of its pipeline, or -1.
        ("first", np.int64),  # With end, the slots of its pipeline in its ring.
        ("end", np.int64),
        ("needs_other_kind", np.bool_),  # Than the board in the previous slot.
        # For the board that starts here: to leave the pipeline or change its entrance, and per slot in it.
        ("move_cost_s", np.float64),
        ("shift_cost_s", np.float64),
    ]
)
NO_ROUTE_S: Final = 1.0
NEIGHBOR_COUNT: Final = 8
"""A step puts a board beside one that has it among this many nearest of its ring."""
MAX_BLOCK_LENGTH: Final = 4
"""The most boards that a step takes along in their order."""


@compile_cached
def sum_hop_delays(graph: LinkGraph, link_delays: FloatArray, stops: IntArray) -> float:
    search, total_s = create_search(len(graph.offsets) - 1), 0.0
    for index, stop in enumerate(stops[1:]):
        continue_search(graph, link_delays, search, index, [(0.0, stops[index], -1)], stop, -1)
        total_s += search.delays[stop] if search.numbers[stop] == index else NO_ROUTE_S
    return total_s


@compile_cached
def _get_cost(slots: Records, delays: FloatArray, boards: IntArray, first: int, end: int) -> float:
    """Return the cost of the slots from first to end, with the hops at both ends."""
    cost = 0.0
    for index in range(first, min(end + 1, len(boards))):
        slot, origin, entrance = slots[index], slots[boards[index]], slots[index].entrance
        if 0 <= entrance < index:
            if slot.needs_other_kind and origin.kind == slots[boards[index - 1]].kind:
                return math.inf
            cost += delays[boards[index - 1], boards[index]]
        if index < end and boards[index] != index:
            is_moved = origin.shift_cost_s < 0 or origin.entrance != entrance or boards[index] == entrance
            cost += origin.move_cost_s if is_moved else origin.shift_cost_s * abs(boards[index] - index)
    return cost


@compile_cached
def search_order(
    slots: Records, delays: FloatArray, step_count: int, temperature_s: float, seed: int
) -> IntArray:
    """Return the board of each slot. A pipeline keeps its number of boards of each ring and kind.

    delays is [board, board]. The slots without a pipeline come last.
    """
    np.random.seed(seed)
    neighbors, stop_count = np.empty((len(slots), NEIGHBOR_COUNT), np.int64), 0
    for board in range(len(slots)):
        stop_count += slots[board].entrance >= 0
        distances = delays[board].copy()
        for rank in range(NEIGHBOR_COUNT):
            nearest, distance = board, math.inf
            for other in range(len(slots)):
                if other != board and slots[other].ring == slots[board].ring and distances[other] < distance:
                    nearest, distance = other, distances[other]
            neighbors[board, rank], distances[nearest] = nearest, math.inf
    boards, indexes = np.arange(len(slots)), np.arange(len(slots))
    trial, best_boards, cost, best_cost = boards.copy(), boards.copy(), 0.0, 0.0
    for step in range(step_count):
        bits = np.random.randint(1 << 62)
        index, bits = bits % stop_count, bits // stop_count
        slot, target = slots[index], indexes[neighbors[boards[index], bits % NEIGHBOR_COUNT]]
        bits //= NEIGHBOR_COUNT
        length, bits = bits % (2 * MAX_BLOCK_LENGTH), bits // (2 * MAX_BLOCK_LENGTH)
        outside = -1
        if not slot.first <= target < slot.end:
            # The neighbor first trades its slot for an adjacent or a random one of this pipeline.
            outside, offset = target, (bits >> 2) % (slot.end - slot.first)
            target = slot.first + offset if bits & 1 else index + (bits & 2) - 1
            if (
                not slot.first <= target < slot.end
                or slots[boards[target]].kind != slots[boards[outside]].kind
            ):
                continue
        extra_count = length if length < MAX_BLOCK_LENGTH else 0
        first, end = (
            (index + 1, target + 1 + extra_count) if target > index else (target - extra_count, index)
        )
        if target == index or first < slot.first or end > slot.end:
            continue
        for position in range(first, end):
            if length < MAX_BLOCK_LENGTH:
                source = position + (-1 - extra_count if target > index else 1 + extra_count)
                source += (end - first) * ((source < first) - (source >= end))
            elif length > MAX_BLOCK_LENGTH:
                source = first + end - 1 - position
            else:
                source = first + end - 1 - position if position in (first, end - 1) else position
            trial[position] = boards[outside if source == target and outside >= 0 else source]
        change = _get_cost(slots, delays, trial, first, end)
        if outside >= 0:
            trial[outside] = boards[target]
            change += _get_cost(slots, delays, trial, outside, outside + 1)
        if change < math.inf:
            change -= _get_cost(slots, delays, boards, first, end)
            change -= _get_cost(slots, delays, boards, outside, outside + 1) if outside >= 0 else 0.0
        limit_s = temperature_s * (1 - step / step_count)
        is_accepted = change <= 0 or (change < 10 * limit_s and change < limit_s * np.random.exponential())
        for position in range(first - (outside >= 0), end):
            changed = outside if position < first else position
            trial[changed] = boards[changed] = trial[changed] if is_accepted else boards[changed]
            indexes[boards[changed]] = changed
        cost += change if is_accepted else 0.0
        if cost < best_cost - 1e-9:
            best_cost, best_boards[:] = cost, boards
    return best_boards


def compile_layout_search(graph: LinkGraph) -> None:
    """Compile now, so that a station that becomes the scheduler does not wait for the compiler."""
    sum_hop_delays(graph, np.zeros(1), np.zeros(0, np.int64))
    search_order(np.zeros(0, SLOT_DTYPE), np.zeros((0, 0)), 0, 0.0, 0)
