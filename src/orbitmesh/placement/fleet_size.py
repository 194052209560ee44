"""The search for a shell that serves a number of sessions (journal/session-capacity.md)."""

import math
from collections.abc import Callable, Set
from dataclasses import dataclass

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.capacity import Capacity, add_margin
from orbitmesh.placement.plan_forecast import PlanForecast
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import MAX_SATELLITE_COUNT, MAX_SHELL_DIMENSION, Scenario

MAX_TRIAL_COUNT = 7
CAPACITY_TOLERANCE = 1.08
"""The search ends at a shell whose capacity exceeds the sessions by at most this factor."""
SIZE_TOLERANCE = 1.2
"""The capacity jumps where the lanes' shape changes, so it also ends this near to an insufficient shell."""
BLIND_GROWTH = 4
"""The factor by which a shell grows while it serves no session. It halves the length of the links."""
_COVERAGE_SAMPLE_COUNT = 24


@dataclass(frozen=True)
class FleetSize:
    satellite_count: int
    """With the scenario's share of dead satellites."""
    settings: dict[str, object] | None = None
    """The keys of [constellation] that differ in a shell which was planned. None if extrapolated."""
    session_capacity: int | None = None
    layout: str | None = None


def estimate_fleet_size(
    forecast: PlanForecast, session_count: int, estimate_capacity: Callable[[PlanForecast], Capacity]
) -> FleetSize | None:
    """Return about the smallest shell that serves session_count, or None if no size would.

    Each trial plans a Walker shell with the scenario's altitude, inclination and proportions, and scales it
    by the load that it lacks or has to spare. A trial must cover the stations that the scenario covers.
    """
    scenario, demand = forecast.scenario, add_margin(session_count)
    uncovered_stations = find_uncovered_stations(scenario, forecast.contact_plan).keys()
    size, capacity = scenario.constellation.satellite_count, estimate_capacity(forecast).session_count
    best = FleetSize(size, {}, capacity, forecast.layout) if capacity >= session_count else None
    if not best and not _can_grow(forecast):
        return None
    insufficient_size, tried_settings = 1 if best else size, []
    for _ in range(MAX_TRIAL_COUNT):
        target = size * demand / add_margin(capacity) if capacity else size * BLIND_GROWTH
        if best:
            has_tight_capacity = (best.session_capacity or 0) <= CAPACITY_TOLERANCE * session_count
            if has_tight_capacity or best.satellite_count <= SIZE_TOLERANCE * insufficient_size:
                break
            if not (capacity and insufficient_size < target < best.satellite_count):
                target = math.sqrt(insufficient_size * best.satellite_count)
        elif capacity and target > MAX_SATELLITE_COUNT:
            break
        settings = _scale_shell(forecast, min(target * math.sqrt(CAPACITY_TOLERANCE), MAX_SATELLITE_COUNT))
        if settings in tried_settings:
            break
        tried_settings.append(settings)
        trial_scenario = _replace_shell(scenario, settings)
        trial = _plan_trial(forecast, trial_scenario, uncovered_stations)
        size = trial_scenario.constellation.satellite_count
        capacity = estimate_capacity(trial).session_count if trial else 0
        if not trial or capacity < session_count:
            insufficient_size = max(insufficient_size, size)
        elif not best or size < best.satellite_count:
            best = FleetSize(size, settings, capacity, trial.layout)
    if best or not capacity:
        return best
    return FleetSize(math.ceil(size * demand / add_margin(capacity)))


def find_uncovered_stations(scenario: Scenario, contact_plan: ContactPlan) -> dict[str, float]:
    """Return the share of the first orbit without a scheduled link, for each station that has such a time."""
    interval_s = contact_plan.period_s / _COVERAGE_SAMPLE_COUNT
    times = [scenario.emulation.start_time_s + index * interval_s for index in range(_COVERAGE_SAMPLE_COUNT)]
    nodes = NodeDirectory(scenario)
    gaps = [
        nodes.get_name(station)
        for time in times
        for station in nodes.stations
        if not contact_plan.get_station_links(station, time)
    ]
    return {name: gaps.count(name) / len(times) for name in sorted(set(gaps))}


def _can_grow(forecast: PlanForecast) -> bool:
    """The single-lane baselines gain no lane, and no link is short enough to make up for slow boards."""
    pair_time_s = forecast.costs.shape.layer_count * StepTimes(forecast.costs).layer_s / 2
    has_single_lane = forecast.placement in ("spacemoe", "random")
    return not has_single_lane and pair_time_s < forecast.scenario.service.on_time_budget_s


def _plan_trial(
    forecast: PlanForecast, scenario: Scenario, uncovered_stations: Set[str]
) -> PlanForecast | None:
    """Return None if the shell lacks line of sight, memory for the model, or coverage of another station."""
    try:
        if find_uncovered_stations(scenario, ContactPlan(scenario)).keys() - uncovered_stations:
            return None
        return PlanForecast(forecast.placement, scenario, forecast.costs.shape, forecast.activations)
    except UsageError:
        return None


def _scale_shell(forecast: PlanForecast, satellite_count: float) -> dict[str, object]:
    """Return the keys of [constellation] for about satellite_count satellites."""
    shell = forecast.scenario.constellation
    slot_count = math.sqrt(satellite_count * shell.satellites_per_plane / shell.plane_count)
    # Bands and pairs leave a satellite of an odd plane unused.
    slot_count = min(2 * max(round(slot_count / 2), 1), MAX_SHELL_DIMENSION)
    plane_count = math.ceil(satellite_count / slot_count)
    plane_count = min(plane_count, MAX_SHELL_DIMENSION, MAX_SATELLITE_COUNT // slot_count)
    settings: dict[str, object] = {
        "plane_count": plane_count,
        "satellites_per_plane": slot_count,
        "phasing": round(shell.phasing * plane_count / shell.plane_count),
    }
    if shell.ephemeris:
        settings |= shell.model_dump(include={"altitude_km", "inclination_deg", "raan_spread_deg"})
    if shell.dead_satellites and isinstance(shell.dead_satellites, tuple):
        settings["dead_satellites"] = round(len(forecast.nodes.dead_satellites) / shell.satellite_count, 4)
    return settings


def _replace_shell(scenario: Scenario, settings: dict[str, object]) -> Scenario:
    """Element sets and an imported contact plan describe only the present satellites."""
    orbit_files = dict.fromkeys(("ephemeris", "epoch", "contact_plan"))
    shell = scenario.constellation.model_copy(update=settings | orbit_files)
    return scenario.model_copy(update={"constellation": shell})
