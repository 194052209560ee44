"""The fault that cuts every link of a node."""

import pytest

from orbitmesh.emulation.faults import Fault
from tests.support.mesh_cluster import start_mesh


@pytest.mark.parametrize("name", ["station-00", "sat-02-02"])
def test_both_ends_lose_present_and_later_links_until_the_fault_ends(tiny_model, name):
    cluster = start_mesh(tiny_model, None)
    node, plan = cluster.nodes.get_id(name), cluster.context.contact_plan
    first_neighbors = set(plan.get_scheduled_neighbors(node, cluster.now))
    cluster.inject_fault(Fault(action="cut", nodes=[name], duration_s=600))
    end_time = cluster.now + 600
    cluster.wait_until(lambda: set(plan.get_scheduled_neighbors(node, cluster.now)) - first_neighbors, 590)
    cluster.run_until(cluster.now + 0.5)
    for other in plan.get_scheduled_neighbors(node, cluster.now):
        assert not cluster.get_node(other).network.is_link_usable(node)
    assert not cluster.get_node(node).network.has_usable_link
    links = cluster.get_status()["links"]
    assert all(link["up"] == (name not in (link["a"], link["b"])) for link in links)
    cluster.run_until(end_time + 0.5)
    assert cluster.get_node(node).network.has_usable_link
