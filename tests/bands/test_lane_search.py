"""The choice between a lane's free slot and a new lane."""

import numpy as np
import pytest

from orbitmesh.station.bands.scheduler.lane_search import (
    ANY_BASE_INDEX,
    COST_SCALE,
    LANE_DTYPE,
    PRICING_DTYPE,
    find_slot,
)

BOARD_PRICE = 10.0
LINK_COUNT = 12
LANE_BASE_INDEX = 2


@pytest.mark.parametrize(("extra_cost", "joins"), [(0.0, True), (BOARD_PRICE, False)])
def test_stream_joins_no_slow_lane_to_save_boards_that_the_lane_would_release(extra_cost, joins):
    """A stream costs extra_cost more on the lane's links, which is less than the two boards of a new lane."""
    slow_s = 1 + COST_SCALE * np.log1p(extra_cost)
    layer_times = np.array([[[1.0, 1.0], [slow_s, slow_s]]] * 2)
    pricings = np.array([(1, 0, 1, 0, 1, 1000, BOARD_PRICE, 1)], PRICING_DTYPE)
    delays = (np.arange(LINK_COUNT) < LINK_COUNT // 2).astype(float)
    lanes, streams = (
        np.array([(10, 1, 50, index, True, 0, 1)], LANE_DTYPE) for index in (LANE_BASE_INDEX, ANY_BASE_INDEX)
    )
    link_ends_s, column_costs = np.full(LINK_COUNT, 1000.0), np.zeros(LINK_COUNT)
    _, _, base_index = find_slot(
        pricings, layer_times, delays, link_ends_s, lanes, streams, np.ones(1, np.int64), column_costs
    )
    assert base_index == ANY_BASE_INDEX if joins else delays[base_index] == 0 < base_index


@pytest.mark.parametrize("link_count", [1, 2, 3])
def test_stream_always_joins_the_only_lane_of_a_short_ring(link_count):
    """The costs of so few links are as large as two lane records, and would overwrite freed ones."""
    pricings = np.array([(1, 0, 1, 0, 1, 1000, BOARD_PRICE, 1)], PRICING_DTYPE)
    lanes, streams = (np.array([(10, 1, 50, index, True, 0, 1)], LANE_DTYPE) for index in (0, ANY_BASE_INDEX))
    zeros, link_ends_s = np.zeros(link_count), np.full(link_count, 1000.0)
    arguments = (pricings, np.ones((2, 2, 2)), zeros, link_ends_s, lanes, streams, np.ones(1, np.int64))
    ((cost, *slot),) = {find_slot(*arguments, zeros) for _ in range(100)}
    assert cost < np.inf and slot == [0, ANY_BASE_INDEX]
