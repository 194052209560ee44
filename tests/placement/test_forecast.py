"""Path delays and lane forecasts, against SciPy and explicit sums."""

import numpy as np
import pytest
from scipy.sparse.csgraph import dijkstra

from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.paths import PathFinder
from tests.support.planning import create_inputs

BOARD_TIME_S = 32 * (0.018437 + 300 * 2.2505e-6 + 0.000009 + 2 * 0.004645) + 0.036009


def test_path_delays_equal_scipy() -> None:
    contact_plan = create_inputs("strip").contact_plan
    pairs = np.sort(np.random.default_rng(0).integers(128, size=(400, 2)), axis=0)
    pairs[:, 1] = np.random.default_rng(1).permutation(pairs[:, 1])
    times = (0.0, 700.0)
    link_delays = np.array([contact_plan.get_link_delays(time) for time in times])
    expected = [dijkstra(contact_plan.get_graph(time))[pairs[:, 0], pairs[:, 1]] for time in times]
    np.testing.assert_allclose(PathFinder(contact_plan).get_path_delays(link_delays, pairs), expected)


def test_pipeline_forecast_is_board_time_plus_hops() -> None:
    inputs = create_inputs("strip", "service.stage_count=4")
    forecaster = LaneForecaster(inputs.contact_plan, inputs.costs)
    lane = inputs.create_plan("pipeline")[0]
    estimate = forecaster.estimate_lane(lane, 0.0)
    assert estimate.board_time_s == pytest.approx(BOARD_TIME_S, abs=1e-4)
    assert estimate.token_time_s == pytest.approx(BOARD_TIME_S + 2 * 0.0046 + 4 * 0.00215, abs=0.004)
    assert estimate.bottleneck_s == pytest.approx(BOARD_TIME_S / 8, rel=0.1)
    longer = forecaster.estimate_lane(lane, 0.0, context_length=1300)
    assert longer.token_time_s - estimate.token_time_s == pytest.approx(32 * 1000 * 2.2505e-6, rel=0.01)


def test_sharded_forecast_counts_exchanges_and_polar_stages() -> None:
    inputs = create_inputs("strip", "service.layout=lanes")
    contact_plan, lane = inputs.contact_plan, inputs.create_plan()[0]
    forecaster = LaneForecaster(contact_plan, inputs.costs, has_overlap=False)
    token_times: dict[int, list[float]] = {}
    for time in np.linspace(0, contact_plan.period_s / 2, 40):
        estimate = forecaster.estimate_lane(lane, time)
        expected_count = sum(not contact_plan.is_scheduled(*stage.members, time) for stage in lane.stages)
        assert estimate.solo_stage_count == expected_count
        token_times.setdefault(expected_count, []).append(estimate.token_time_s)
    exchange_s = np.mean([contact_plan.get_delay(*stage.members, 0.0) for stage in lane.stages]) + 66e-6
    expected_s = BOARD_TIME_S / 2 + 65 * exchange_s + 6 * 0.0046 + 4 * exchange_s
    assert forecaster.estimate_lane(lane, 0.0).token_time_s == pytest.approx(expected_s, rel=0.005)
    assert min(token_times[max(token_times)]) > max(token_times[0])


def test_forecast_ranks_the_placements() -> None:
    inputs = create_inputs("lumara", "service.layout=lanes")
    forecaster = LaneForecaster(inputs.contact_plan, inputs.costs, inputs.activations)
    placements = ("mesh", "pipeline", "spacemoe", "random")
    times = [forecaster.estimate_lane(inputs.create_plan(name)[0], 0.0).token_time_s for name in placements]
    assert times == sorted(times)
    assert times[0] < 0.62 < 3 * 0.62 < times[-1]
