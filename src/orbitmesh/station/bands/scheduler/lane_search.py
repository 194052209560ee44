"""The searches that arrange one band's lanes, as compiled pure functions.

A column is one member of each ring, and link c joins the columns c and c + 1. A lane's base index is the
first column of the pair that it would use without failures. All costs share one unit: a stream whose tokens
take the reference time costs 1. A cost grows exponentially with the token time, so the sum follows the tail.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.group_model import DETOUR_FACTOR

Records = NDArray[Any]
PRICING_DTYPE: Final = np.dtype(
    [
        ("layer_count", np.float64),
        ("fixed_s", np.float64),  # The head and the hops of one token.
        ("reference_s", np.float64),
        ("first_delay_s", np.float64),  # With the next two fields, the axes of GroupModel.layer_times.
        ("delay_step_s", np.float64),
        ("context_step", np.float64),
        ("board_price", np.float64),  # The cost of one more column in use.
        ("mirror_count", np.int64),
    ]
)
LANE_DTYPE: Final = np.dtype(
    [
        ("context", np.float64),
        ("stream_count", np.float64),
        ("remaining_s", np.float64),
        ("base_index", np.int64),
        ("is_decoding", np.bool_),
        ("copy_cost", np.float64),  # Added to CHANGE_COST if a first token would wait for a new holder.
        ("weight", np.float64),  # The sum of its streams' weights, by which their costs are multiplied.
    ]
)
ANY_BASE_INDEX: Final = -1
LOST_COLUMN_END_S: Final = -np.inf
"""In link_ends_s, marks a link to a column that is lost in every ring, and so may partition the network."""

COST_SCALE: Final = 0.019
"""A token time that is longer by this share of the reference costs e times as much."""
MAX_EXPONENT: Final = 5.0
"""Above it the cost is linear, so that every working group costs less than FORBIDDEN_COST."""
FORBIDDEN_COST: Final = 1e6
OVERLAP_COST: Final = FORBIDDEN_COST / 10
"""For each board that two lanes share."""
YIELD_COST: Final = 500.0
"""Replaces OVERLAP_COST if only one of the two decodes, and the other can wait or move. It is far below the
cost of a detour, and twice the limit on the cost of a lane that does not decode, which so accepts one."""
CHANGE_COST: Final = 0.2
"""The hysteresis: the cost of moving a base index or a group by one column."""
NO_FALLBACK_COST: Final = 4.0
"""For each stream of a pair without an idle neighbor, whose failed link must wait for the scheduler."""
DEAD_END_COST: Final = 6.0
"""For each stream of a pair and each side without a further link. A lane there cannot give way, so all the
lanes that adjoin it can slide in only one direction."""
POLE_COST: Final = 2.0
"""For each stream of a lane whose link ends now, falling to 0 for one that lasts as long as the lane."""
THIRD_AVAILABILITY: Final = 0.8
"""The share of the time in which all links of a planned group of three work."""
EXTENSION_SHARE: Final = 0.75
"""A stream that joins a lane keeps it from ending, so this share of its cost is that of a new lane there.
With the added cost alone, a badly placed lane would get new streams for ever (journal/token-tail.md)."""
MAX_OPTION_COUNT: Final = 256

# A base index's options, in half columns. Two lanes can share the idle column between them.
PAIR, GUARDED_BEFORE, GUARDED_AFTER, TRIPLE = range(4)
_BEGIN_OFFSETS: Final = (0, -1, 0, 0)
_END_OFFSETS: Final = (4, 4, 5, 6)


@compile_cached
def predict_layer_time(
    pricing: Any, layer_times: FloatArray, size: int, delay_s: float, context: float
) -> float:
    """Interpolate layer_times. An infinite delay_s stands for a detour."""
    table = layer_times[size - 2]
    x = min(max((delay_s - pricing.first_delay_s) / pricing.delay_step_s, 0.0), table.shape[0] - 1.001)
    y = min(context / pricing.context_step, table.shape[1] - 1.001)
    i, j = int(x), int(y)
    lower = table[i, j] + (y - j) * (table[i, j + 1] - table[i, j])
    upper = table[i + 1, j] + (y - j) * (table[i + 1, j + 1] - table[i + 1, j])
    return float(lower + (x - i) * (upper - lower)) * (1.0 if delay_s < np.inf else DETOUR_FACTOR)


@compile_cached
def _price_token(pricing: Any, layers_s: float) -> float:
    exponent = ((layers_s + pricing.fixed_s) / pricing.reference_s - 1) / COST_SCALE
    return float(np.exp(min(exponent, MAX_EXPONENT)) * (1 + max(exponent - MAX_EXPONENT, 0.0)))


@compile_cached
def _find_adjacent_links(delays: FloatArray, start: int) -> tuple[bool, bool]:
    """Return whether the pair at start has a link before it, and one after it."""
    return start > 0 and delays[start - 1] < np.inf, start + 1 < len(delays) and delays[start + 1] < np.inf


@compile_cached
def _price_base_indexes(
    pricing: Any, layer_times: FloatArray, delays: FloatArray, link_ends_s: FloatArray, lane: Any
) -> FloatArray:
    """Return [first column, option]. delays is inf for a link that no plan should use."""
    costs = np.full((len(delays), len(_END_OFFSETS)), np.inf)
    for start in range(len(delays)):
        if lane.base_index != ANY_BASE_INDEX and abs(start - lane.base_index) > max(pricing.mirror_count, 1):
            continue
        if start != lane.base_index and link_ends_s[start] == LOST_COLUMN_END_S:
            continue  # Later lanes would otherwise push this one across a lost plane, column by column.
        layer_s = predict_layer_time(pricing, layer_times, 2, delays[start], lane.context)
        pair_cost = lane.weight * _price_token(pricing, pricing.layer_count * layer_s)
        end_s = max(link_ends_s[start], 0.0)
        extra_cost = lane.weight * POLE_COST * max(1 - end_s / lane.remaining_s, 0.0)
        distance = 0 if lane.base_index == ANY_BASE_INDEX else abs(start - lane.base_index)
        cost = pair_cost + extra_cost + (CHANGE_COST + lane.copy_cost) * distance
        has_link_before, has_link_after = _find_adjacent_links(delays, start)
        cost += DEAD_END_COST * lane.weight * (2 - has_link_before - has_link_after)
        costs[start, PAIR] = cost + NO_FALLBACK_COST * lane.weight
        if has_link_before:
            costs[start, GUARDED_BEFORE] = cost
        if has_link_after:
            costs[start, GUARDED_AFTER] = cost
            layer_s = predict_layer_time(
                pricing, layer_times, 3, max(delays[start], delays[start + 1]), lane.context
            )
            gain = pair_cost - lane.weight * _price_token(pricing, pricing.layer_count * layer_s)
            # The base index may be either pair of the three.
            saved_cost = CHANGE_COST + lane.copy_cost if start < lane.base_index else 0.0
            if delays[start] < np.inf and pricing.mirror_count:
                costs[start, TRIPLE] = cost - saved_cost - THIRD_AVAILABILITY * gain + pricing.board_price
    return costs


@compile_cached
def _solve_base_indexes(
    pricing: Any, layer_times: FloatArray, delays: FloatArray, link_ends_s: FloatArray, lanes: Records
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each lane's costs, and the least costs of the lanes before and from an index, by half column."""
    width = 2 * len(delays) + 3
    costs = np.empty((len(lanes), len(delays), len(_END_OFFSETS)))
    before, after = np.full((len(lanes) + 1, width), np.inf), np.full((len(lanes) + 1, width), np.inf)
    before[0], after[-1] = 0.0, 0.0
    for index in range(len(lanes)):
        costs[index] = _price_base_indexes(pricing, layer_times, delays, link_ends_s, lanes[index])
    for index in range(len(lanes)):
        last = len(lanes) - 1 - index
        for start in range(len(delays)):
            for option in range(len(_END_OFFSETS)):
                begin, end = 2 * start + _BEGIN_OFFSETS[option], 2 * start + _END_OFFSETS[option]
                if begin >= 0 and end < width:
                    cost = before[index, begin] + costs[index, start, option]
                    before[index + 1, end] = min(before[index + 1, end], cost)
                    cost = after[last + 1, end] + costs[last, start, option]
                    after[last, begin] = min(after[last, begin], cost)
        for edge in range(1, width):
            before[index + 1, edge] = min(before[index + 1, edge], before[index + 1, edge - 1])
            after[last, width - 1 - edge] = min(after[last, width - 1 - edge], after[last, width - edge])
    return costs, before, after


@compile_cached
def _find_best_option(costs: FloatArray, before: FloatArray, after: FloatArray) -> tuple[float, int, int]:
    """Return the least total cost, with the lane's first column and option."""
    best = (np.inf, -1, -1)
    for start in range(len(costs)):
        for option in range(len(_END_OFFSETS)):
            if costs[start, option] < np.inf:
                begin, end = 2 * start + _BEGIN_OFFSETS[option], 2 * start + _END_OFFSETS[option]
                cost = before[begin] + costs[start, option] + after[end]
                if cost < best[0]:
                    best = (cost, start, option)
    return best


@compile_cached
def choose_base_indexes(
    pricings: Records, layer_times: FloatArray, delays: FloatArray, link_ends_s: FloatArray, lanes: Records
) -> tuple[IntArray, FloatArray]:
    """Return the best base index of each lane, in order, and what the band would save without that lane."""
    costs, before, after = _solve_base_indexes(pricings[0], layer_times, delays, link_ends_s, lanes)
    base_indexes, savings, limit = (
        np.empty(len(lanes), np.int64),
        np.empty(len(lanes)),
        np.zeros(before.shape[1]),
    )
    for index in range(len(lanes)):
        savings[index] = before[-1, -1] - (before[index] + after[index + 1]).min()
        _, start, option = _find_best_option(costs[index], limit, after[index + 1])
        if start < 0:
            base_indexes[index], savings[index] = lanes[index].base_index, np.inf
        else:
            base_indexes[index] = start + (option == TRIPLE and start < lanes[index].base_index)
            limit[: 2 * start + _END_OFFSETS[option]] = np.inf
    return base_indexes, savings


@compile_cached
def find_slot(
    pricings: Records,
    layer_times: FloatArray,
    delays: FloatArray,
    link_ends_s: FloatArray,
    lanes: Records,
    streams: Records,
    slot_counts: IntArray,
    column_costs: FloatArray,
) -> tuple[float, int, int]:
    """Return the least cost that streams[0] adds to the band, the lane's index, and a new lane's base index.

    slot_counts has each lane's free slots. column_costs adds to the cost of each base index.
    """
    pricing, stream = pricings[0], streams[0]
    _, before, after = _solve_base_indexes(pricing, layer_times, delays, link_ends_s, lanes)
    new_costs = _price_base_indexes(pricing, layer_times, delays, link_ends_s, stream)
    for start in range(len(delays)):
        new_costs[start] += (
            column_costs[start] + 2 * pricing.board_price if delays[start] < np.inf else np.inf
        )
    best, total_cost = (np.inf, -1, ANY_BASE_INDEX), before[-1, -1]
    # Numba frees an array after its last use, although a record still points into it. This outlasts the loop.
    loads = np.concatenate((streams, streams))
    for index in range(len(lanes) + 1):
        cost, start, _ = _find_best_option(new_costs, before[index], after[index])
        if cost < best[0]:
            best = (cost, index, start)
        if index < len(lanes) and slot_counts[index] > 0 and delays[lanes[index].base_index] < np.inf:
            base_index, left, right = lanes[index].base_index, before[index], after[index + 1]
            loads[0].base_index = loads[1].base_index = base_index
            loads[1].context = max(lanes[index].context, stream.context)
            loads[1].remaining_s = max(lanes[index].remaining_s, stream.remaining_s)
            loads[1].weight = lanes[index].weight + stream.weight
            costs = _price_base_indexes(pricing, layer_times, delays, link_ends_s, loads[0])
            alone_cost = _find_best_option(costs, left, right)[0] - (left + right).min()
            costs = _price_base_indexes(pricing, layer_times, delays, link_ends_s, loads[1])
            shared_cost = _find_best_option(costs, left, right)[0] - total_cost
            cost = total_cost + column_costs[base_index] + (1 - EXTENSION_SHARE) * shared_cost
            cost += EXTENSION_SHARE * (alone_cost + 2 * pricing.board_price)
            if cost < best[0]:
                best = (cost, index, ANY_BASE_INDEX)
    return best[0] - total_cost if best[1] >= 0 else np.inf, best[1], best[2]


@compile_cached
def _list_options(
    pricing: Any,
    layer_times: FloatArray,
    delays: FloatArray,
    lane: Any,
    has_rows: NDArray[np.bool_],
    groups: IntArray,
) -> tuple[IntArray, FloatArray]:
    """Return the lane's cheapest choices of one group per ring, as [option, ring, first and end column]."""
    ring_count, column_count = has_rows.shape
    first = max(min(lane.base_index - pricing.mirror_count, groups[:, 0].min()), 0)
    end = min(max(lane.base_index + 2 + pricing.mirror_count, groups[:, 1].max()), column_count)
    spans = [(start, start + size) for size in (2, 3) for start in range(first, end - size + 1)]
    times_s, penalties = np.empty((ring_count, len(spans))), np.zeros((ring_count, len(spans)))
    for ring in range(ring_count):
        for index, (start, stop) in enumerate(spans):
            delay_s = delays[ring, start : stop - 1].max()
            layer_s = predict_layer_time(pricing, layer_times, stop - start, delay_s, lane.context)
            times_s[ring, index] = pricing.layer_count / ring_count * layer_s
            is_forbidden = not has_rows[ring, start:stop].all() or (stop - start > 2 and delay_s == np.inf)
            is_current = start == groups[ring, 0] and stop == groups[ring, 1]
            base_index_distance = max(start - lane.base_index, lane.base_index + 2 - stop, 0)
            penalties[ring, index] = (
                is_forbidden * FORBIDDEN_COST
                + (
                    (stop - start - 2) * pricing.board_price
                    + CHANGE_COST * (base_index_distance + (not is_current) / 2)
                )
                / ring_count
            )
    options = np.empty((len(spans) ** ring_count, ring_count, 2), np.int64)
    costs = np.zeros(len(options))
    for option in range(len(options)):
        total_s = longest_s = 0.0
        for ring in range(ring_count):
            index = option // len(spans) ** ring % len(spans)
            options[option, ring, 0], options[option, ring, 1] = spans[index]
            total_s, longest_s = total_s + times_s[ring, index], max(longest_s, times_s[ring, index])
            costs[option] += penalties[ring, index]
        for ring in range(ring_count):
            sender, receiver = options[option, ring - 1], options[option, ring]
            total_s += max(sender[0] - receiver[0], receiver[1] - sender[1], 0) * pricing.first_delay_s
        cost = lane.weight * _price_token(pricing, max(total_s, lane.stream_count * longest_s))
        costs[option] += cost if lane.is_decoding else cost / (1 + 2 * cost / YIELD_COST)
    order = np.argsort(costs)[:MAX_OPTION_COUNT]
    return options[order], costs[order]


@compile_cached
def choose_groups(
    pricings: Records,
    layer_times: FloatArray,
    delays: FloatArray,
    lanes: Records,
    has_rows: NDArray[np.bool_],
    groups: IntArray,
) -> None:
    """Replace groups [lane, ring, first and end column] by the cheapest that overlap least.

    delays is [ring, link] with inf for a failed link, and has_rows is [lane, ring, column].
    """
    options = np.zeros((len(lanes), MAX_OPTION_COUNT, len(delays), 2), np.int64)
    totals = np.full((len(lanes), MAX_OPTION_COUNT), np.inf)
    predecessors, previous_count = np.zeros((len(lanes), MAX_OPTION_COUNT), np.int64), 0
    for index in range(len(lanes)):
        own, costs = _list_options(
            pricings[0], layer_times, delays, lanes[index], has_rows[index], groups[index]
        )
        options[index, : len(own)] = own
        can_yield = lanes[index].is_decoding != lanes[index - 1].is_decoding
        overlap_cost = YIELD_COST if can_yield else OVERLAP_COST
        for option in range(len(own)):
            best_cost = np.inf if index else 0.0
            for previous in range(previous_count):
                cost = totals[index - 1, previous]
                for ring in range(len(delays)):
                    overlap_count = max(options[index - 1, previous, ring, 1] - own[option, ring, 0], 0)
                    cost += overlap_count * overlap_cost
                if cost < best_cost:
                    best_cost, predecessors[index, option] = cost, previous
            totals[index, option] = best_cost + costs[option]
        previous_count = len(own)
    choice = totals[-1].argmin()
    for index in range(len(lanes) - 1, -1, -1):
        groups[index] = options[index, choice]
        choice = predecessors[index, choice]
