"""Users of the slot grid follow the offset links between a Walker delta's last and first plane."""

from random import Random

import pytest

from orbitmesh.bench.fault_targets import resolve_fault
from orbitmesh.bench.workload import ScheduledFault
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.lanes.grid import ShellGrid
from orbitmesh.scenario.loading import load_scenario

SHELL = {"plane_count": 24, "inclination_deg": 53, "raan_spread_deg": 360, "phasing": 5}
SCENARIO = load_scenario("lumara", [f"constellation.{key}={value}" for key, value in SHELL.items()])


def test_planner_counts_every_cross_plane_link_as_one_hop():
    plan = ContactPlan(SCENARIO)
    grid = ShellGrid(SCENARIO, plan)
    first, second = plan.links[plan.links[:, 0] // 32 != plan.links[:, 1] // 32].T
    assert grid.get_distances(first, second) == pytest.approx(grid.cross_plane_delay_s)
    assert grid.get_distances(second, first) == pytest.approx(grid.cross_plane_delay_s)


def test_cut_between_the_last_and_first_plane_names_the_offset_links():
    scheduled = ScheduledFault(at_s=0, action="cut", between_planes=(23, 0))
    fault = resolve_fault(scheduled, SCENARIO, {"nodes": [], "links": []}, Random(0))
    assert set(fault.links) == {(f"sat-00-{(slot + 5) % 32:02}", f"sat-23-{slot:02}") for slot in range(32)}
