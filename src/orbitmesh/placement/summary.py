"""The figures that explain a plan: shapes, memory, predicted times, the roofline and polar drains."""

from dataclasses import dataclass
from itertools import groupby
from math import inf
from operator import itemgetter

from orbitmesh.orbit.topology import has_sliding_planes
from orbitmesh.placement.activations import get_probabilities
from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.placement.bands.group_model import GROUP_SIZES
from orbitmesh.placement.bands.shapes import BandShape
from orbitmesh.placement.design_load import STREAMS_PER_SATELLITE
from orbitmesh.placement.estimate import LaneEstimate
from orbitmesh.placement.failure_forecast import FailureForecast
from orbitmesh.placement.memory import get_total_bytes
from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.plan_forecast import PlanForecast
from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH, StepTimes
from orbitmesh.scenario.costs import BYTES_PER_MB

DRAIN_HORIZON_S = 900
_DRAIN_INTERVAL_S = 15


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
    longest_token_time_s: float | None
    """The p99 at service.context_limit."""
    board_time_s: float
    design_stream_count: int
    roofline_token_time_s: float
    """The token time of design_stream_count streams with every live board always decoding."""
    roofline_tokens_per_s: float
    activation_shares: list[list[float]]
    """[layer][expert], the share of the layer's activations."""
    lanes: list[LaneSummary]
    """The fixed lanes, or the bands, whose stages are their rings."""
    group_forecasts: list[GroupForecast]
    """Empty for fixed lanes."""
    drains: list[PolarDrain]
    ineffective_settings: dict[str, str]
    """By key, why a setting changes nothing in this plan."""


def summarize_plan(forecast: PlanForecast) -> PlanSummary:
    scenario, costs, nodes = forecast.scenario, forecast.costs, forecast.nodes
    satellite_count = scenario.constellation.satellite_count
    lanes = [
        LaneSummary(
            lane,
            estimate,
            {
                satellite: get_total_bytes(block_ids, costs) / BYTES_PER_MB
                for satellite, block_ids in lane.satellite_blocks.items()
            },
        )
        for lane, estimate in zip(forecast.plan, forecast.estimates, strict=True)
    ]
    board_time_s, design_stream_count = StepTimes(costs).pass_s, STREAMS_PER_SATELLITE * satellite_count
    roofline_tokens_per_s = (satellite_count - len(nodes.dead_satellites)) / board_time_s
    loads = get_probabilities(costs.shape, forecast.activations).diagonal(axis1=1, axis2=2)
    return PlanSummary(
        version=1,
        layout=forecast.layout,
        layout_reason=forecast.layout_choice.reason,
        band_shapes=list(forecast.layout_choice.shapes),
        time_s=scenario.emulation.start_time_s,
        satellite_count=satellite_count,
        dead_satellites=[nodes.get_name(node) for node in sorted(nodes.dead_satellites)],
        used_satellite_count=forecast.used_satellite_count,
        weight_capacity_mb=scenario.board.weight_memory_mb,
        max_weight_mb=float(forecast.used_bytes.max()) / BYTES_PER_MB,
        median_token_time_s=forecast.median_token_time_s,
        with_failures=forecast.with_failures,
        longest_token_time_s=forecast.estimate_longest_token_time(),
        board_time_s=board_time_s,
        design_stream_count=round(design_stream_count),
        roofline_token_time_s=design_stream_count / roofline_tokens_per_s if roofline_tokens_per_s else inf,
        roofline_tokens_per_s=roofline_tokens_per_s,
        activation_shares=(loads / costs.shape.top_k).round(4).tolist(),
        lanes=lanes,
        group_forecasts=_forecast_groups(forecast),
        drains=_find_drains(forecast),
        ineffective_settings=_find_ineffective_settings(forecast),
    )


def _forecast_groups(forecast: PlanForecast) -> list[GroupForecast]:
    if not isinstance(forecast.forecaster, BandForecaster):
        return []
    limit = forecast.scenario.service.context_limit
    return [
        GroupForecast(length, size, forecast.forecaster.get_typical_token_time(size, length))
        for length in sorted({min(TYPICAL_CONTEXT_LENGTH, limit), limit // 2, limit})
        for size in GROUP_SIZES
    ]


def _find_drains(forecast: PlanForecast) -> list[PolarDrain]:
    start_s = forecast.scenario.emulation.start_time_s
    times = [start_s + offset for offset in range(0, DRAIN_HORIZON_S, _DRAIN_INTERVAL_S)]
    draining_lanes = {time: forecast.find_draining_lanes(forecast.estimate_lanes(time)) for time in times}
    drains = []
    for lane in range(len(forecast.plan)):
        for is_draining, samples in groupby(
            ((lane in draining_lanes[time], time) for time in times), itemgetter(0)
        ):
            window = [time for _, time in samples]
            if is_draining:
                drains.append(PolarDrain(lane, window[0], window[-1] + _DRAIN_INTERVAL_S))
    return sorted(drains, key=lambda drain: (drain.start_s, drain.lane))


def _find_ineffective_settings(forecast: PlanForecast) -> dict[str, str]:
    if not forecast.has_bands:
        return {}
    reasons = {"service.frequency_placement": "any pair of a band computes any expert"}
    if not has_sliding_planes(forecast.scenario.constellation):
        reasons["service.replacement"] = "pairs slide along their rings, and no weights move"
    return reasons
