"""The status names the satellites that lack the weights of their committed plan."""

from tests.control.test_rollouts import LAYOUTS
from tests.support.mesh_cluster import start_mesh


def get_phases(cluster):
    return {node["name"]: node["phase"] for node in cluster.get_status()["nodes"] if "phase" in node}


@LAYOUTS
def test_wiped_satellite_is_fetching_until_it_has_its_blocks(tiny_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    satellite = cluster.initial_plan[0].stages[0].members[0]
    assert get_phases(cluster) == {}
    cluster.inject("wipe", [satellite], duration_s=1)
    cluster.wait_until(lambda: get_phases(cluster) == {cluster.nodes.get_name(satellite): "fetching"}, 20)
    cluster.wait_until(lambda: not get_phases(cluster), 60)
