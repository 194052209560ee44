"""The figures that explain a plan: shapes, memory, predicted times, the roofline and polar drains."""

from dataclasses import dataclass
from itertools import groupby

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.placement.bands.group_model import GROUP_SIZES
from orbitmesh.placement.bands.shapes import BandShape
from orbitmesh.placement.design_load import STREAMS_PER_SATELLITE
from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.failure_forecast import FailureForecast, forecast_failures
from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.layout_choice import LayoutChoice, choose_layout
from orbitmesh.placement.memory import MemoryLedger, get_total_bytes
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH, StepTimes
from orbitmesh.scenario.costs import BYTES_PER_MB, CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

DRAIN_HORIZON_S = 900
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
class GroupForecast:
    """A band's token time on its median link, with no link down."""

    context_length: int
    group_size: int
    token_time_s: float


@dataclass(frozen=True)
class PlanSummary:
    version: int
    layout: str
    layout_reason: str
    band_shapes: list[BandShape]
    """The chosen shape, then the others that fit. Empty for fixed lanes."""
    time_s: float
    satellite_count: int
    dead_satellites: list[str]
    used_satellite_count: int
    weight_capacity_mb: float
    max_weight_mb: float
    median_token_time_s: float
    """Without link failures."""
    with_failures: FailureForecast
    """On the lanes that are not draining."""
    board_time_s: float
    design_stream_count: int
    roofline_token_time_s: float
    """The token time of design_stream_count streams with every board always decoding."""
    roofline_tokens_per_s: float
    activation_shares: list[list[float]]
    """[layer][expert], the share of the layer's activations."""
    lanes: list[LaneSummary]
    """The fixed lanes, or the bands, whose stages are their rings."""
    group_forecasts: list[GroupForecast]
    """Empty for fixed lanes."""
    drains: list[PolarDrain]


def summarize_plan(
    plan: Plan,
    placement: str,
    scenario: Scenario,
    contact_plan: ContactPlan,
    costs: CostModel,
    activations: IntArray,
) -> PlanSummary:
    """Describe plan at emulation.start_time_s."""
    start_s = scenario.emulation.start_time_s
    satellite_count = scenario.constellation.satellite_count
    forecaster: BandForecaster | LaneForecaster
    if plan[0].decode_mode == "band":
        forecaster = BandForecaster(plan, scenario, contact_plan, costs)
        layout, group_forecasts = "bands", _forecast_groups(forecaster, scenario)
    else:
        forecaster = LaneForecaster(contact_plan, costs, activations, scenario.service.overlap)
        layout, group_forecasts = "lanes", []
    used_bytes = MemoryLedger(costs, satellite_count, plan).used_bytes
    nodes = NodeDirectory(scenario)
    used_bytes[list(nodes.dead_satellites)] = 0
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
    choice = LayoutChoice(None, f"the {placement} placement has no other layout")
    if placement == "mesh":
        choice = choose_layout(scenario, contact_plan, costs)
    return PlanSummary(
        version=1,
        layout=layout,
        layout_reason=choice.reason,
        band_shapes=list(choice.shapes),
        time_s=start_s,
        satellite_count=satellite_count,
        dead_satellites=[nodes.get_name(node) for node in sorted(nodes.dead_satellites)],
        used_satellite_count=int(np.count_nonzero(used_bytes)),
        weight_capacity_mb=scenario.board.weight_memory_mb,
        max_weight_mb=float(used_bytes.max()) / BYTES_PER_MB,
        median_token_time_s=float(np.median([lane.estimate.token_time_s for lane in lanes])),
        with_failures=forecast_failures(open_lanes, scenario, contact_plan, forecaster),
        board_time_s=board_time_s,
        design_stream_count=round(STREAMS_PER_SATELLITE * satellite_count),
        roofline_token_time_s=STREAMS_PER_SATELLITE * board_time_s,
        roofline_tokens_per_s=satellite_count / board_time_s,
        activation_shares=(loads / costs.shape.top_k).round(4).tolist(),
        lanes=lanes,
        group_forecasts=group_forecasts,
        drains=drains,
    )


def _forecast_groups(forecaster: BandForecaster, scenario: Scenario) -> list[GroupForecast]:
    limit = scenario.service.context_limit
    return [
        GroupForecast(length, size, forecaster.get_typical_token_time(size, length))
        for length in sorted({min(TYPICAL_CONTEXT_LENGTH, limit), limit // 2, limit})
        for size in GROUP_SIZES
    ]


def _find_drains(plan: Plan, forecaster: BandForecaster | LaneForecaster, start_s: float) -> list[PolarDrain]:
    times = [start_s + offset for offset in range(0, DRAIN_HORIZON_S, _DRAIN_INTERVAL_S)]
    token_times = np.array(
        [[forecaster.estimate_lane(lane, time).token_time_s for lane in plan] for time in times]
    )
    # A band's lanes slide away from the poles, so it drains only when it has no pair left.
    is_band = plan[0].decode_mode == "band"
    is_slow = np.isinf(token_times) if is_band else token_times > np.median(token_times) * _DRAIN_SLOWDOWN
    drains = []
    for lane in range(len(plan)):
        for is_draining, samples in groupby(zip(is_slow[:, lane], times, strict=True), lambda item: item[0]):
            window = [time for _, time in samples]
            if is_draining and len(plan) > 1:
                drains.append(PolarDrain(lane, window[0], window[-1] + _DRAIN_INTERVAL_S))
    return sorted(drains, key=lambda drain: (drain.start_s, drain.lane))
