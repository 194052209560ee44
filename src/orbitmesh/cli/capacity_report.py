"""The part of `orbitmesh plan` about sessions: the capacity, its limit, the fleet size and warnings."""

import math
from dataclasses import dataclass
from functools import partial

from orbitmesh.bench.workload import load_workload
from orbitmesh.placement.capacity import Limit, SessionLoad, estimate_capacity
from orbitmesh.placement.fleet_size import FleetSize, estimate_fleet_size, find_uncovered_stations
from orbitmesh.placement.plan_forecast import PlanForecast
from orbitmesh.protocol.timeouts import GAP_TIMEOUT_S
from orbitmesh.scenario.settings import MAX_SATELLITE_COUNT

_LIMIT_DESCRIPTIONS: dict[Limit, str] = {
    "token_time": "the token time of one stream, which exceeds service.on_time_budget_s or the 10 s promise",
    "board_time": "board time for replies and prompts (board.gflops, board.memory_bandwidth_gb_s)",
    "queueing": "the wait for a busy board, which must fit service.on_time_budget_s",
    "lanes": "the number of lanes, and the slowest stage of each",
    "kv_memory": "KV memory (board.kv_memory_mb)",
}


@dataclass(frozen=True)
class SessionAnswer:
    session_count: int
    is_served: bool
    required_fleet: FleetSize | None
    """None if no number of satellites would serve session_count."""


@dataclass(frozen=True)
class CapacityReport:
    session_capacity: int
    capacity_limit: Limit
    capacity_by_limit: dict[Limit, int]
    sessions: SessionAnswer | None
    """None without --sessions."""
    warnings: list[str]


def create_capacity_report(forecast: PlanForecast, session_count: int | None) -> CapacityReport:
    estimate = partial(estimate_capacity, load=load_chat_sessions(), gap_timeout_s=GAP_TIMEOUT_S)
    capacity, answer = estimate(forecast), None
    if session_count:
        fleet = estimate_fleet_size(forecast, session_count, estimate)
        answer = SessionAnswer(session_count, session_count <= capacity.session_count, fleet)
    return CapacityReport(
        capacity.session_count, capacity.limit, capacity.session_counts, answer, _list_warnings(forecast)
    )


def load_chat_sessions() -> SessionLoad:
    turns = load_workload("chat").turns
    prompt_length, reply = turns.prompt_tokens.mean, turns.output_tokens
    history_length = (turns.mean_per_conversation - 1) * (prompt_length + reply.mean)
    # A reply runs for a time in proportion to its length, so the running ones have this mean.
    running_reply_length = reply.mean * math.exp(reply.sigma**2)
    reserved_length = history_length + prompt_length + running_reply_length
    return SessionLoad(prompt_length, reply.mean, turns.pause_s.mean, reserved_length)


def describe_capacity(report: CapacityReport, forecast: PlanForecast) -> str:
    lines = [
        f"Capacity:   about {report.session_capacity} sessions of the chat workload on time",
        f"Limit:      {_LIMIT_DESCRIPTIONS[report.capacity_limit]}",
    ]
    if others := sorted(report.capacity_by_limit.items(), key=lambda item: item[1])[1:]:
        lines.append(f"            then {', '.join(f'{limit} at {count}' for limit, count in others)}")
    if answer := report.sessions:
        lines += [
            f"Sessions:   {answer.session_count}, {'' if answer.is_served else 'not '}served on time",
            f"Satellites: {_describe_fleet(answer.required_fleet, forecast)}",
        ]
    return "\n".join(lines + [f"Warning:    {warning}" for warning in report.warnings])


def _describe_fleet(fleet: FleetSize | None, forecast: PlanForecast) -> str:
    if fleet is None:
        return f"no shell of up to {MAX_SATELLITE_COUNT} would serve them with these settings"
    if fleet.settings is None:
        return (
            f"about {float(f'{fleet.satellite_count:.2g}'):.0f} would serve them, by extrapolation. "
            f"A scenario has at most {MAX_SATELLITE_COUNT}"
        )
    if not fleet.settings:
        return f"about the present {fleet.satellite_count} are needed"
    shell = forecast.scenario.constellation
    files = " and ".join(
        f"constellation.{key}" for key in ("ephemeris", "contact_plan") if getattr(shell, key)
    )
    options = " ".join(f"--set constellation.{key}={value}" for key, value in fleet.settings.items())
    return (
        f"about {fleet.satellite_count} would serve them, with a capacity of {fleet.session_capacity} on "
        f"{fleet.layout}{f', as a Walker shell without {files}' if files else ''}:\n            {options}"
    )


def _list_warnings(forecast: PlanForecast) -> list[str]:
    warnings = []
    if (token_time_s := forecast.estimate_longest_token_time() or 0) >= GAP_TIMEOUT_S:
        warnings.append(
            f"a token takes up to {token_time_s:.1f} s at service.context_limit = "
            f"{forecast.scenario.service.context_limit}, which the 10 s promise cannot cover: "
            f"a connection gets an error after {GAP_TIMEOUT_S:g} s without a token"
        )
    if shares := find_uncovered_stations(forecast.scenario, forecast.contact_plan):
        stations = ", ".join(f"{name} for {share:.0%}" for name, share in shares.items())
        warnings.append(f"a station refuses its sessions while it sees no satellite: {stations} of an orbit")
    return warnings
