"""A band counts as healthy only if the scheduler could form a lane in it."""

from tests.control.test_drains import set_drained_nodes
from tests.control.test_lane_closing import FOUR_PLANES
from tests.control.test_rollouts import BANDS
from tests.support.mesh_cluster import start_mesh


def test_drained_satellites_are_no_evidence(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, *FOUR_PLANES)
    stages = cluster.initial_plan[0].stages
    kept = [member for stage in stages for member in stage.members[:2]]
    set_drained_nodes(cluster, set(cluster.nodes.satellites).difference(kept))
    cluster.run_for(8)
    stations = [cluster.get_node(node) for node in cluster.nodes.stations]
    assert all(station.can_serve() for station in stations)
    cluster.inject("kill", kept[:1])
    cluster.run_for(8)
    assert all("is drained" in str(station.find_unavailable_reason()) for station in stations)
