"""The figures that explain a plan: shapes, memory, predicted times, the roofline and polar drains."""

from dataclasses import dataclass
from itertools import groupby
from math import ceil

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.forecast import LaneEstimate, LaneForecaster
from orbitmesh.placement.lane_shape import STREAMS_PER_SATELLITE
from orbitmesh.placement.memory import MemoryLedger, get_total_bytes
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import BYTES_PER_MB, CostModel
from orbitmesh.scenario.settings import Scenario

DRAIN_HORIZON_S = 900
_FAILURE_SAMPLE_COUNT = 2048
_DRAIN_INTERVAL_S = 15
_DRAIN_SLOWDOWN = 1.05
"""A lane is listed as draining while its forecast exceeds the median lane's by this factor."""


@dataclass(frozen=True)
class PolarDrain:
    lane: int
    start_s: float
    end_s: float
    """At most the end of the horizon."""


@dataclass(frozen=True)
class LaneSummary:
    plan: LanePlan
    estimate: LaneEstimate
    weight_mb: dict[int, float]
    """This lane's blocks, by satellite id."""


@dataclass(frozen=True)
class FailureForecast:
    """One stream's token time on the lanes that are not draining, over seeded draws of link failures."""

    failure_probability: float
    cut_share: float
    """The share of draws that cut a satellite of the lane off. The percentiles cover the other draws."""
    p50_token_time_s: float | None
    p99_token_time_s: float | None


@dataclass(frozen=True)
class PlanSummary:
    version: int
    time_s: float
    satellite_count: int
    used_satellite_count: int
    weight_capacity_mb: float
    max_weight_mb: float
    median_token_time_s: float
    """Without link failures."""
    with_failures: FailureForecast
    board_time_s: float
    design_stream_count: int
    roofline_token_time_s: float
    """The token time of design_stream_count streams with every board always decoding."""
    roofline_tokens_per_s: float
    activation_shares: list[list[float]]
    """[layer][expert], the share of the layer's activations."""
    lanes: list[LaneSummary]
    drains: list[PolarDrain]


def summarize_plan(
    plan: Plan, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, activations: IntArray
) -> PlanSummary:
    """Describe plan at emulation.start_time_s."""
    start_s = scenario.emulation.start_time_s
    satellite_count = scenario.constellation.satellite_count
    forecaster = LaneForecaster(contact_plan, costs, activations, scenario.service.overlap)
    used_bytes = MemoryLedger(costs, satellite_count, plan).used_bytes
    lanes = [
        LaneSummary(
            lane,
            forecaster.estimate_lane(lane, start_s),
            {
                satellite: get_total_bytes(block_ids, costs) / BYTES_PER_MB
                for satellite, block_ids in lane.satellite_blocks.items()
            },
        )
        for lane in plan
    ]
    board_time_s = StepTimes(costs).pass_s
    loads = get_probabilities(costs.shape, activations).diagonal(axis1=1, axis2=2)
    drains = _find_drains(plan, forecaster, start_s)
    draining_lanes = {drain.lane for drain in drains if drain.start_s == start_s}
    open_lanes = tuple(lane for lane in plan if lane.lane not in draining_lanes) or plan
    return PlanSummary(
        version=1,
        time_s=start_s,
        satellite_count=satellite_count,
        used_satellite_count=int(np.count_nonzero(used_bytes)),
        weight_capacity_mb=scenario.board.weight_memory_mb,
        max_weight_mb=float(used_bytes.max()) / BYTES_PER_MB,
        median_token_time_s=float(np.median([lane.estimate.token_time_s for lane in lanes])),
        with_failures=_forecast_failures(open_lanes, scenario, forecaster, len(contact_plan.links)),
        board_time_s=board_time_s,
        design_stream_count=round(STREAMS_PER_SATELLITE * satellite_count),
        roofline_token_time_s=STREAMS_PER_SATELLITE * board_time_s,
        roofline_tokens_per_s=satellite_count / board_time_s,
        activation_shares=(loads / costs.shape.top_k).round(4).tolist(),
        lanes=lanes,
        drains=drains,
    )


def _forecast_failures(
    lanes: Plan, scenario: Scenario, forecaster: LaneForecaster, link_count: int
) -> FailureForecast:
    random, probability = np.random.default_rng(0), scenario.links.failure_probability
    start_s, shape = scenario.emulation.start_time_s, (ceil(_FAILURE_SAMPLE_COUNT / len(lanes)), link_count)
    times = np.concatenate(
        [forecaster.sample_token_times(lane, start_s, random.random(shape) < probability) for lane in lanes]
    )
    finite_times = times[np.isfinite(times)]
    p50_s, p99_s = np.quantile(finite_times, (0.5, 0.99)).tolist() if finite_times.size else (None, None)
    return FailureForecast(probability, 1 - finite_times.size / times.size, p50_s, p99_s)


def _find_drains(plan: Plan, forecaster: LaneForecaster, start_s: float) -> list[PolarDrain]:
    times = [start_s + offset for offset in range(0, DRAIN_HORIZON_S, _DRAIN_INTERVAL_S)]
    token_times = np.array(
        [[forecaster.estimate_lane(lane, time).token_time_s for lane in plan] for time in times]
    )
    is_slow = token_times > np.median(token_times) * _DRAIN_SLOWDOWN
    drains = []
    for lane in range(len(plan)):
        for is_draining, samples in groupby(zip(is_slow[:, lane], times, strict=True), lambda item: item[0]):
            window = [time for _, time in samples]
            if is_draining and len(plan) > 1:
                drains.append(PolarDrain(lane, window[0], window[-1] + _DRAIN_INTERVAL_S))
    return sorted(drains, key=lambda drain: (drain.start_s, drain.lane))
