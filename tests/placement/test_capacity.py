"""The session capacity of a plan, and the shell that a number of sessions needs."""

import json

import pytest

from orbitmesh.cli.capacity_report import create_capacity_report
from orbitmesh.placement.plan_forecast import PlanForecast
from orbitmesh.scenario.loading import load_scenario
from tests.support.element_sets import create_fleet
from tests.support.planning import MIXTRAL_SHAPE, create_activations

ACTIVATIONS = create_activations(MIXTRAL_SHAPE, routing_seed=0)


def create_report(name, *overrides, session_count=None, placement="mesh"):
    forecast = PlanForecast(placement, load_scenario(name, overrides), MIXTRAL_SHAPE, ACTIVATIONS)
    return create_capacity_report(forecast, session_count)


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_session_capacity_of_lumara_is_in_the_measured_range(layout):
    assert 400 <= create_report("lumara", f"service.layout={layout}").session_capacity < 475
    strict = create_report(
        "lumara", f"service.layout={layout}", "service.on_time_budget_s=0.4", session_count=1
    )
    assert (strict.session_capacity, strict.capacity_limit) == (0, "token_time")
    assert strict.sessions.required_fleet is None


def test_small_kv_memory_is_the_limit():
    report = create_report("small", "board.kv_memory_mb=200", "service.context_limit=1024")
    assert report.capacity_limit == "kv_memory"
    assert report.session_capacity < create_report("small").session_capacity / 2


def test_dead_satellites_remove_the_pairs_of_bands():
    counts = [
        create_report(
            "strip", "service.layout=bands", f"constellation.dead_satellites={share}"
        ).capacity_by_limit
        for share in (0, 0.1)
    ]
    assert counts[1]["lanes"] / counts[0]["lanes"] < counts[1]["board_time"] / counts[0]["board_time"] < 1


def test_smaller_shell_keeps_the_line_of_sight():
    answer = create_report("small", session_count=1).sessions
    assert answer.is_served and answer.required_fleet.satellite_count < 48
    assert answer.required_fleet.settings["satellites_per_plane"] >= 6


def test_fleet_beyond_the_largest_scenario_is_extrapolated():
    report = create_report("small", session_count=10**9)
    fleet = report.sessions.required_fleet
    assert fleet.settings is None
    assert fleet.satellite_count == pytest.approx(48 * 10**9 / report.session_capacity, rel=0.3)


def test_single_lane_gains_nothing_from_more_satellites():
    assert create_report("strip", session_count=500, placement="random").sessions.required_fleet is None


def test_station_without_coverage_is_a_warning():
    assert create_report("small").warnings == []
    (warning,) = create_report("small", "ground.min_elevation_deg=40").warnings
    assert "sees no satellite: station-01 for" in warning


def test_element_sets_grow_into_a_walker_shell_at_their_altitude(tmp_path):
    path = tmp_path / "fleet.json"
    path.write_text(json.dumps(create_fleet([16] * 4)))
    fleet = create_report(
        "small", f"constellation.ephemeris={path}", session_count=200
    ).sessions.required_fleet
    overrides = [f"constellation.{key}={value}" for key, value in fleet.settings.items()]
    assert fleet.settings["altitude_km"] == pytest.approx(1200, abs=20)
    assert create_report("small", *overrides).session_capacity == fleet.session_capacity >= 200
