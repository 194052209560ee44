from itertools import pairwise

import numpy as np
import pytest

from orbitmesh.orbit.contact_formats import write_csv
from orbitmesh.orbit.contacts import list_contacts
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S, FleetView
from tests.support.element_sets import create_fleet, write_fleet
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import MeshCluster, start_mesh

BANDS = ("service.layout=bands", "board.gflops=7.28", "board.weight_memory_mb=620")
SLID_TIME_S = 40_000
"""The second plane is then almost three slots behind the first."""


def start_sliding_mesh(directory, model, plane_sizes, *overrides):
    fleet = write_fleet(directory, create_fleet(plane_sizes, altitude_step_km=100))
    timing = (f"emulation.start_time_s={SLID_TIME_S}", "ground.min_elevation_deg=0")
    return start_mesh(model, None, fleet, *timing, *BANDS, *overrides)


def get_ring_distance(cluster):
    first, second = (stage.members for stage in cluster.get_current_plan()[0].stages)
    get_delay = cluster.context.contact_plan.get_delay
    return np.mean([get_delay(a, b, cluster.now) for a, b in zip(first, second, strict=True)])


@pytest.mark.parametrize(
    ("plane_sizes", "dead_satellites", "moves_blocks"),
    [([22, 22], [], False), ([22, 24], ["sat-01-22"], True)],
)
def test_rings_follow_their_planes(tmp_path, tiny_model, plane_sizes, dead_satellites, moves_blocks):
    cluster = start_sliding_mesh(
        tmp_path, tiny_model, plane_sizes, f"constellation.dead_satellites={dead_satellites}"
    )
    initial_distance = get_ring_distance(cluster)

    cluster.run_until(cluster.now + 170)
    [band] = cluster.get_current_plan()
    cluster.run_until(cluster.now + 70)

    assert cluster.get_lane_plans()[-1] == band
    assert get_ring_distance(cluster) < initial_distance / 2
    assert all(first != second for first, second in pairwise(band.stages[1].missing_quarters))
    assert bool(cluster.get_status()["migrated_bytes"]) == moves_blocks
    open_stream(cluster, create_token_ids(10), 10).check_reply()


def test_rings_stay_without_replacement(tmp_path, tiny_model):
    cluster = start_sliding_mesh(tmp_path, tiny_model, [22, 23], "service.replacement=false")
    cluster.run_until(cluster.now + 70)
    assert cluster.get_status()["epoch"] == 1


def test_streams_leave_a_member_that_leaves_its_ring(tmp_path, tiny_model):
    cluster = start_sliding_mesh(tmp_path, tiny_model, [22, 23])
    leaving_member = cluster.get_current_plan()[0].stages[1].members[0]
    cluster.wait_until(lambda: cluster.get_status()["migrations"], 40)
    streams = [open_stream(cluster, create_token_ids(3), 110, index % 3) for index in range(21)]

    for stream in streams:
        stream.check_reply()
        assert stream.tokens[-1].epoch == 2
        assert stream.get_max_gap() < 1
    assert any(leaving_member in stream.get_satellites(40) for stream in streams)
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("placement", ["mesh", "spacemoe"])
def test_lanes_serve_unequal_planes_on_an_imported_plan(tmp_path, tiny_model, placement):
    overrides = [write_fleet(tmp_path, create_fleet([12, 14, 13, 12])), "ground.min_elevation_deg=0"]
    scenario, path = load_scenario("small", overrides), tmp_path / "plan.csv"
    with path.open("w") as file:
        write_csv(list_contacts(scenario, 0, 3), NodeDirectory(scenario), file)
    overrides += [f"constellation.contact_plan={path}", "service.layout=lanes"]
    cluster = MeshCluster(tiny_model, overrides, placement)
    cluster.wait_until(lambda: cluster.get_node(cluster.nodes.stations[0]).can_serve(), 5)

    open_stream(cluster, create_token_ids(10), 100).check_reply()
    assert cluster.now > 3


def test_lanes_have_no_home_where_no_link_joins_the_rings(tmp_path, tiny_model):
    cluster = start_sliding_mesh(tmp_path, tiny_model, [22, 22], "links.max_cross_plane_latitude_deg=60")
    contact_plan = cluster.context.contact_plan
    view = FleetView(contact_plan, dict(enumerate(cluster.get_current_plan())), frozenset(), cluster.now)

    latitudes = np.abs(contact_plan.get_coordinates(cluster.now + PLANNING_HORIZON_S)[0][view.members[0]])
    pair_latitudes = np.minimum(latitudes[:, :-1], latitudes[:, 1:]).max(axis=0)
    has_home = np.isfinite(view.get_planning_delays(0))
    assert set(has_home[pair_latitudes > 60]) == {False}
    assert set(has_home[pair_latitudes < 45]) == {True}
