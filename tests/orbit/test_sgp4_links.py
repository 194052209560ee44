import math
from collections import Counter

import numpy as np
import pytest
from sgp4 import omm
from sgp4.api import Satrec, jday

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import EARTH_RADIUS_KM, LIGHT_SPEED_KM_S
from tests.support.element_sets import create_fleet, load_fleet

SLIDING_FLEET = create_fleet([20, 23, 21, 20], altitude_step_km=100)


def list_links(plan, t, duration_s=0.0):
    return set(map(tuple, plan.links[np.isfinite(plan.get_link_delays(t, duration_s))].tolist()))


def compute_positions(scenario, t):
    records, positions = {record["NORAD_CAT_ID"]: record for record in SLIDING_FLEET}, []
    for plane in scenario.constellation.ephemeris.planes:
        for item in plane:
            omm.initialize(propagator := Satrec(), records[item.norad_cat_id])
            positions.append(propagator.sgp4(*jday(2027, 1, 2, 6, 0, t))[1])
    return np.array(positions)


@pytest.mark.parametrize("t", [0.0, 707.7, 2400.0, 6001.0, 1e6 + 1])
def test_links_follow_the_physics(tmp_path, t):
    scenario = load_fleet(tmp_path, SLIDING_FLEET)
    plan, positions = ContactPlan(scenario), compute_positions(scenario, t)
    planes = [plane for plane, _ in scenario.constellation.list_coordinates()]
    links, radii = list_links(plan, t), np.linalg.norm(positions, axis=1)

    terminals = Counter((a, planes[b]) for link in links for a, b in (link, link[::-1]))
    for (satellite, plane), count in terminals.items():
        assert count == 2 - abs(planes[satellite] - plane)
    assert len(links) > len(planes) + 45
    for a, b in links:
        delay_s = math.dist(positions[a], positions[b]) / LIGHT_SPEED_KM_S
        assert plan.get_delay(b, a, t) == pytest.approx(delay_s, abs=1e-9)
        assert plan.get_link_delays(t)[plan.get_link_index(a, b)] == pytest.approx(delay_s, abs=2e-6)
        assert a in plan.get_scheduled_neighbors(b, t)
        latitudes_deg = np.degrees(np.arcsin(positions[[a, b], 2] / radii[[a, b]]))
        assert planes[a] == planes[b] or np.abs(latitudes_deg).max() <= 80
    assert plan.get_ground_links(t)
    for _, satellite, delay_s in plan.get_ground_links(t):
        range_km = delay_s * LIGHT_SPEED_KM_S
        sine = (radii[satellite] ** 2 - EARTH_RADIUS_KM**2 - range_km**2) / (2 * EARTH_RADIUS_KM * range_km)
        assert math.degrees(math.asin(sine)) >= 25


def test_no_link_changes_before_its_announced_time(tmp_path):
    plan, t, all_neighbors = ContactPlan(load_fleet(tmp_path, SLIDING_FLEET)), 0.0, set()
    while t < 3 * plan.period_s:
        neighbors, change_time = plan.get_scheduled_neighbors(25, t), plan.get_next_change(25, t)
        for time in np.linspace(t, change_time - 1e-3, 5):
            assert plan.get_scheduled_neighbors(25, time) == neighbors
        for neighbor in (node for node in neighbors if node < len(SLIDING_FLEET)):
            is_lasting = tuple(sorted((25, neighbor))) in list_links(plan, t, 20)
            assert is_lasting == (plan.get_contact_end(25, neighbor, t) > t + 20)
            all_neighbors.add(neighbor)
        t = change_time
    assert len(all_neighbors) >= 6


def test_evenly_spread_planes_have_no_seam(tmp_path):
    plan = ContactPlan(load_fleet(tmp_path, create_fleet([10] * 8, node_step_deg=45)))
    assert (0, 70) in list_links(plan, 0)


def test_link_needs_line_of_sight(tmp_path):
    plan = ContactPlan(load_fleet(tmp_path, create_fleet([12])[:10]))
    assert list_links(plan, 0) == {(slot, slot + 1) for slot in range(9)}


def test_epoch_is_the_origin_of_time(tmp_path):
    plan = ContactPlan(load_fleet(tmp_path, SLIDING_FLEET))
    later = ContactPlan(load_fleet(tmp_path, SLIDING_FLEET, "constellation.epoch=2027-01-02T09:00:00+02:00"))

    assert np.sort(later.get_coordinates(0)) == pytest.approx(np.sort(plan.get_coordinates(3600)), abs=1e-4)
    sidereal_angle_deg = 280.46061837 + 360.98564736629 * 9862.75  # The days since J2000.
    assert plan.get_coordinates(0)[1][0] == pytest.approx((340 - sidereal_angle_deg) % 360, abs=0.1)
