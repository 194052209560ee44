"""The number of closed-loop sessions that a plan serves on time (journal/session-capacity.md)."""

import math

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.bands.planner import get_paired_share
from orbitmesh.placement.design_load import MAX_BOARD_SHARE
from orbitmesh.placement.step_times import get_chunk_time
from orbitmesh.placement.summary import PlanSummary
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import ServiceSettings

MARGIN_DEVIATIONS = 2.0
"""The load of n sessions varies by about that of sqrt(n), and must fit with this many such deviations."""


def estimate_session_capacity(
    summary: PlanSummary,
    service: ServiceSettings,
    contact_plan: ContactPlan,
    costs: CostModel,
    turn: tuple[float, float, float],
) -> int:
    """turn is a session's mean prompt length, reply length and pause in seconds."""
    prompt_length, reply_length, pause_s = turn
    token_time_s, plan = summary.median_token_time_s, summary.lanes[0].plan
    slack_s = service.on_time_budget_s - (summary.with_failures.p50_token_time_s or math.inf)
    if slack_s <= 0 or math.isinf(token_time_s):
        return 0
    board_count, max_share = summary.used_satellite_count, MAX_BOARD_SHARE
    if plan.decode_mode == "band":
        decode_s = 2 * token_time_s
        bands = tuple(band.plan for band in summary.lanes)
        max_decode_rate = board_count * get_paired_share(bands, contact_plan) / decode_s
    else:
        decode_s = summary.board_time_s + service.overlap * plan.overlap_time_s
        max_decode_rate = sum(1 / lane.estimate.bottleneck_s for lane in summary.lanes)
    if plan.decode_mode in ("alternate", "primary"):
        # Their passes keep no fixed phase, so each board is an M/D/1 queue whose wait must fit the slack.
        max_share = min(max_share, slack_s / (slack_s + decode_s / 2))
    position_s = get_chunk_time(costs, plan.prefill_chunk_size) / plan.prefill_chunk_size
    board_time_s = decode_s + position_s * prompt_length / reply_length
    token_rate = min(max_decode_rate, max_share * board_count / board_time_s)
    peak_count = token_rate * (token_time_s + pause_s / reply_length)
    return int((math.sqrt(peak_count + MARGIN_DEVIATIONS**2 / 4) - MARGIN_DEVIATIONS / 2) ** 2)
