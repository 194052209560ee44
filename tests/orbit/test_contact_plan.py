"""The closed-form plan is compared with a direct evaluation of the satellites' positions."""

import math

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.scenario.loading import list_bundled_scenarios, load_scenario
from orbitmesh.scenario.nodes import NodeDirectory

EARTH_RADIUS_KM = 6371
LIGHT_SPEED_KM_S = 299_792.458
SHELLS = {
    "star": {},
    "delta": {"plane_count": 12, "inclination_deg": 53, "raan_spread_deg": 360, "phasing": 1},
    "delta-with-occlusion": {
        "plane_count": 6,
        "satellites_per_plane": 12,
        "raan_spread_deg": 360,
        "phasing": 1,
    },
    "retrograde": {"plane_count": 8, "inclination_deg": 97.6, "phasing": 2},
    "equatorial": {"plane_count": 9, "inclination_deg": 0, "phasing": 1},
    "sparsest-planes": {"plane_count": 20, "satellites_per_plane": 8, "phasing": 0},
    "two-planes": {"plane_count": 2, "raan_spread_deg": 360, "altitude_km": 20_000},
    "one-satellite": {"plane_count": 1, "satellites_per_plane": 1},
}


def create_scenario(shell_name):
    return load_scenario(
        "lumara", [f"constellation.{key}={value}" for key, value in SHELLS[shell_name].items()]
    )


def get_positions(scenario, t):
    """Return the Earth-fixed positions of satellites and stations in km, by node id."""
    shell = scenario.constellation
    radius_km = EARTH_RADIUS_KM + shell.altitude_km
    period_s = math.tau * math.sqrt(radius_km**3 / 398_600.4418)
    angles = [
        (
            shell.raan_spread_deg * plane / shell.plane_count - math.degrees(7.2921159e-5 * t),
            shell.inclination_deg,
            360
            * (
                slot / shell.satellites_per_plane
                + shell.phasing * plane / shell.satellite_count
                + t / period_s
            ),
        )
        for plane in range(shell.plane_count)
        for slot in range(shell.satellites_per_plane)
    ]
    station_angles = [(station.longitude_deg, -station.latitude_deg) for station in scenario.ground.stations]
    return np.concatenate(
        [
            Rotation.from_euler("ZXZ", angles, degrees=True).apply([radius_km, 0, 0]),
            Rotation.from_euler("ZY", station_angles, degrees=True).apply([EARTH_RADIUS_KM, 0, 0]),
        ]
    )


def get_expected_delays(scenario, t):
    shell = scenario.constellation
    slot_count, positions = shell.satellites_per_plane, get_positions(scenario, t)
    latitudes = np.degrees(np.arcsin(positions[:, 2] / np.linalg.norm(positions, axis=1)))
    is_polar = abs(latitudes) > scenario.links.max_cross_plane_latitude_deg
    delays = {}
    for a in range(shell.satellite_count):
        neighbors = [a - a % slot_count + (a + 1) % slot_count]
        b = a + slot_count
        if b >= shell.satellite_count:
            b = (a + round(shell.phasing)) % slot_count
        if (b > a or shell.raan_spread_deg == 360) and not is_polar[a] and not is_polar[b]:
            neighbors.append(b)
        for b in neighbors:
            if a != b and np.linalg.norm(positions[a] + positions[b]) / 2 > EARTH_RADIUS_KM:
                delays[min(a, b), max(a, b)] = np.linalg.norm(positions[a] - positions[b]) / LIGHT_SPEED_KM_S
    return delays


def test_check_values_of_lumara():
    plan = ContactPlan(load_scenario("lumara"))
    delays_ms = (plan.get_link_delays(0) * 1000).round(2)
    is_in_plane = plan.links[:, 0] // 32 == plan.links[:, 1] // 32
    cross_plane_ms = delays_ms[~is_in_plane & np.isfinite(delays_ms)]
    assert round(plan.period_s) == 5730
    assert delays_ms[is_in_plane].tolist() == [4.53] * 1056
    assert (len(cross_plane_ms), cross_plane_ms.min(), cross_plane_ms.max()) == (892, 1.95, 2.90)


@pytest.mark.parametrize("shell_name", SHELLS)
@pytest.mark.parametrize("t", [0.0, 777.7, 4321.0, 100_000.0])
def test_links_match_the_positions(shell_name, t):
    scenario = create_scenario(shell_name)
    plan, expected = ContactPlan(scenario), get_expected_delays(scenario, t)
    links = [tuple(link) for link in plan.links.tolist()]
    delays = dict(zip(links, plan.get_link_delays(t), strict=True))
    assert {link: delay for link, delay in delays.items() if delay < math.inf} == pytest.approx(expected)
    assert {(a, b): plan.get_delay(b, a, t) for a, b in links if plan.is_scheduled(b, a, t)} == pytest.approx(
        expected
    )
    symmetric = expected | {(b, a): delay for (a, b), delay in expected.items()}
    assert dict(plan.get_graph(t).todok().items()) == pytest.approx(symmetric)


@pytest.mark.parametrize("phasing", [0, 1, 17, 39])
def test_last_plane_of_a_delta_has_the_links_of_every_other_plane(phasing):
    keys = {"plane_count": 72, "satellites_per_plane": 22, "inclination_deg": 53, "raan_spread_deg": 360}
    overrides = [f"constellation.{key}={value}" for key, value in (keys | {"phasing": phasing}).items()]
    plan = ContactPlan(load_scenario("lumara", overrides))
    plane_gaps, delays = np.ptp(plan.links // 22, axis=1), plan.get_link_delays(0)
    assert np.count_nonzero(plane_gaps == 71) == 22
    assert delays[plane_gaps == 71].mean() == pytest.approx(delays[plane_gaps == 1].mean(), rel=0.001)


def test_shell_without_in_plane_line_of_sight_is_rejected():
    with pytest.raises(UsageError, match=r"satellites_per_plane = 7 .* at least 8 "):
        ContactPlan(load_scenario("lumara", ["constellation.satellites_per_plane=7"]))


def test_coordinates_are_earth_fixed():
    scenario = load_scenario("small")
    x, y, z = get_positions(scenario, 5000.0)[:48].T
    latitudes, longitudes = ContactPlan(scenario).get_coordinates(5000.0)
    assert latitudes == pytest.approx(np.degrees(np.arctan2(z, np.hypot(x, y))))
    assert longitudes == pytest.approx(np.degrees(np.arctan2(y, x)))


def test_duration_excludes_links_with_any_outage_in_the_interval():
    plan = ContactPlan(load_scenario("strip"))
    for duration_s in (20, 600):
        samples = [plan.get_link_delays(t) for t in range(1000, 1001 + duration_s)]
        assert (np.isfinite(plan.get_link_delays(1000, duration_s)) == np.isfinite(samples).all(axis=0)).all()
    samples = [{link[:2] for link in plan.get_ground_links(t)} for t in range(1000, 1041)]
    assert {link[:2] for link in plan.get_ground_links(1000, 40)} == set.intersection(*samples)


@pytest.mark.parametrize("node", [0, 45, 128])
def test_neighbors_are_constant_until_the_next_change(node):
    plan = ContactPlan(load_scenario("strip"))
    t, neighbor_sets = 0.0, set()
    while t < plan.period_s:
        neighbors, next_time = plan.get_scheduled_neighbors(node, t), plan.get_next_change(node, t)
        assert next_time > t
        for sample_time in np.linspace(t, next_time - 1e-5, 5):
            assert plan.get_scheduled_neighbors(node, sample_time) == neighbors
        for neighbor in neighbors:
            end_time = min(plan.get_contact_end(node, neighbor, t), t + plan.period_s)
            assert plan.is_scheduled(node, neighbor, end_time - 1e-5)
            assert end_time >= t + 45 or not plan.is_scheduled(node, neighbor, end_time + 1e-5)
        neighbor_sets.add(neighbors)
        t = next_time
    assert len(neighbor_sets) > 2


def test_satellites_do_not_share_one_recheck_time():
    plan = ContactPlan(load_scenario("lumara"))
    assert len({plan.get_next_change(satellite, 0.0) for satellite in range(1056)}) > 800


@pytest.mark.parametrize("antenna_count", [1, 3, 4])
def test_ground_links_respect_elevation_and_antenna_count(antenna_count):
    scenario = load_scenario("lumara", [f"ground.antenna_count={antenna_count}"])
    plan = ContactPlan(scenario)
    for t in np.arange(0, 600, 14.999):
        positions, links = get_positions(scenario, t), plan.get_ground_links(t)
        assert np.bincount([station for station, _, _ in links]).max() == antenna_count
        for station, satellite, delay_s in links:
            offset = positions[satellite] - positions[station]
            distance_km = np.linalg.norm(offset)
            assert offset @ positions[station] / distance_km / EARTH_RADIUS_KM >= math.sin(math.radians(25))
            assert delay_s == pytest.approx(distance_km / LIGHT_SPEED_KM_S)
            assert station in plan.get_scheduled_neighbors(satellite, t)


@pytest.mark.parametrize("name", list_bundled_scenarios())
def test_every_station_keeps_two_links_through_every_handover(name):
    scenario = load_scenario(name)
    plan = ContactPlan(scenario)
    for t in np.arange(0, plan.period_s, 15):
        assert (
            min(len(plan.get_station_links(station, t, 15)) for station in NodeDirectory(scenario).stations)
            >= 2
        )


def test_all_links_of_small_have_line_of_sight():
    plan = ContactPlan(load_scenario("small", ["links.max_cross_plane_latitude_deg=90"]))
    assert np.isfinite(plan.get_link_delays(0, plan.period_s)).sum() == 6 * 8 + 5 * 8
