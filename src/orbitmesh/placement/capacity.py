"""The closed-loop sessions that a plan serves on time, by resource (journal/session-capacity.md)."""

import math
from dataclasses import dataclass
from typing import Literal

from orbitmesh.placement.bands.planner import count_band_lanes
from orbitmesh.placement.design_load import MAX_BOARD_SHARE
from orbitmesh.placement.plan_forecast import PlanForecast
from orbitmesh.placement.step_times import StepTimes, get_chunk_time

MARGIN_DEVIATIONS = 2.0
"""The load of n sessions varies by about that of sqrt(n), and must fit with this many such deviations."""

Limit = Literal["token_time", "board_time", "queueing", "lanes", "kv_memory"]


@dataclass(frozen=True)
class SessionLoad:
    """The means of a session's turns. Lengths are in tokens."""

    prompt_length: float
    reply_length: float
    pause_s: float
    reserved_length: float
    """The KV rows of a running stream: its history, its prompt and its whole reply."""


@dataclass(frozen=True)
class Capacity:
    session_counts: dict[Limit, int]
    """The sessions that each limit alone permits."""

    @property
    def limit(self) -> Limit:
        return min(self.session_counts, key=self.session_counts.__getitem__)

    @property
    def session_count(self) -> int:
        return self.session_counts[self.limit]


def estimate_capacity(forecast: PlanForecast, load: SessionLoad, gap_timeout_s: float) -> Capacity:
    """A token must come within both service.on_time_budget_s and gap_timeout_s."""
    service, costs, plan = forecast.scenario.service, forecast.costs, forecast.plan[0]
    token_time_s = forecast.median_token_time_s
    budget_s = min(service.on_time_budget_s, gap_timeout_s)
    slack_s = budget_s - (forecast.with_failures.p50_token_time_s or math.inf)
    if slack_s <= 0 or math.isinf(token_time_s):
        return Capacity({"token_time": 0})
    if forecast.has_bands:
        decode_s = 2 * token_time_s
        lane_count = count_band_lanes(forecast.plan, forecast.scenario, forecast.contact_plan)
        lane_rate = lane_count * len(plan.stages) / token_time_s
    else:
        decode_s = StepTimes(costs).pass_s + service.overlap * plan.overlap_time_s
        lane_count = sum(math.isfinite(estimate.token_time_s) for estimate in forecast.estimates)
        lane_rate = sum(1 / estimate.bottleneck_s for estimate in forecast.estimates)
    position_s = get_chunk_time(costs, plan.prefill_chunk_size) / plan.prefill_chunk_size
    prefill_s = position_s * load.prompt_length / load.reply_length
    board_rate = forecast.used_satellite_count / (decode_s + prefill_s)
    row_bytes = costs.kv_row_bytes * max(len(plan.get_attention_layers(stage)) for stage in plan.stages)
    stream_bytes = row_bytes * min(load.reserved_length, service.context_limit)
    token_rates: dict[Limit, float] = {
        "board_time": MAX_BOARD_SHARE * board_rate,
        "lanes": lane_rate,
        "kv_memory": lane_count * costs.kv_capacity_bytes / stream_bytes / token_time_s,
    }
    if plan.decode_mode in ("alternate", "primary"):
        # Their passes keep no fixed phase, so each board is an M/D/1 queue whose wait must fit the slack.
        token_rates["queueing"] = slack_s / (slack_s + decode_s / 2) * board_rate
    session_s = token_time_s + load.pause_s / load.reply_length
    return Capacity({limit: _remove_margin(rate * session_s) for limit, rate in token_rates.items()})


def add_margin(session_count: int) -> float:
    """Return the peak load of session_count sessions, in mean sessions."""
    return session_count + MARGIN_DEVIATIONS * math.sqrt(session_count)


def _remove_margin(peak_count: float) -> int:
    return int((math.sqrt(peak_count + MARGIN_DEVIATIONS**2 / 4) - MARGIN_DEVIATIONS / 2) ** 2)
