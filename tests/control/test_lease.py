"""Leader election and fencing."""

import pytest

from orbitmesh.controller.record_store import OWNER_KEY
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.simulator.impairments import Impairments
from tests.support.control_cluster import SPARE, ControlCluster, replace_satellite


def test_leader_is_stable_with_clocks_an_hour_apart(tiny_model):
    cluster = ControlCluster(tiny_model)
    (leader,) = cluster.get_leaders()
    standby = next(node for node in cluster.nodes.controllers if node != leader)
    cluster._environments[standby].skew_s += 3600
    for _ in range(20):
        cluster.run_for(1)
        assert cluster.get_leaders() == [leader]


@pytest.mark.parametrize("action", ["kill", "pause", "isolate"])
def test_standby_takes_over_and_former_leader_yields(tiny_model, action):
    cluster = ControlCluster(tiny_model, impairments=Impairments(max_clock_skew_s=0.005))
    (leader,) = cluster.get_leaders()
    cluster.inject(action, [leader], 12)
    cluster.wait_until(lambda: set(cluster.get_leaders()) - {leader}, 8)
    (successor,) = cluster.get_leaders()
    for _ in range(30):
        cluster.run_for(0.5)
        assert cluster.get_leaders() == [successor]


def test_write_with_a_superseded_token_changes_nothing(cluster):
    cluster.run_for(2)
    (leader,) = cluster.get_leaders()
    lease = cluster.get_node(leader)._lease
    token = lease.get_token()
    lease.get_token = lambda: token
    cluster.store.execute([Transaction(writes={OWNER_KEY: b"another-term"})])
    cluster.propose_lane(replace_satellite(cluster.initial_plan[0], 16, SPARE))
    cluster.run_for(4)
    assert cluster.get_record().revision == 0


def test_no_leader_while_store_is_down(cluster):
    cluster.inject("kill", cluster.nodes.stores[:1], 10)
    cluster.run_for(5)
    assert cluster.get_leaders() == []
    assert all(len(directory.lanes) == 2 for directory in cluster.get_directories())
    cluster.wait_until(lambda: len(cluster.get_leaders()) == 1, 10)
