"""Restarts of the whole cluster on the same store and disks."""

import dataclasses

from tests.support.control_cluster import SPARE, ControlCluster, replace_satellite


def restart_cluster(cluster: ControlCluster, placement: str) -> None:
    """Stop every node, then do what the launcher does before nodes start."""
    cluster.inject("kill", range(cluster.nodes.stores[0]), 1)
    deployment = cluster._deployment = dataclasses.replace(cluster.deployment, placement=placement)
    cluster.store.execute(deployment.create_bootstrap_transactions())
    for satellite in cluster.nodes.satellites:
        deployment.preload_satellite(satellite, cluster.disks[satellite])
    cluster.run_for(1.1)
    cluster.wait_until(lambda: all(item.lanes for item in cluster.get_directories()), 10)


def migrate_lane(cluster: ControlCluster) -> None:
    cluster.propose_lane(replace_satellite(cluster.initial_plan[0], 16, SPARE))
    cluster.wait_until(lambda: cluster.get_inventory(16).get_status()["block_count"] == 0, 40)


def test_same_deployment_continues_in_its_committed_epochs(cluster):
    migrate_lane(cluster)
    plan = cluster.get_record().plan
    restart_cluster(cluster, "fixed")
    assert all(item.lanes == {0: plan, 1: cluster.initial_plan[1]} for item in cluster.get_directories())
    assert cluster.is_lane_ready(plan)
    assert cluster.get_inventory(SPARE).get_status()["migrated_bytes"] == 0
    assert cluster.get_inventory(16).get_status()["block_count"] == 0


def test_other_deployment_uses_neither_stored_plans_nor_their_epochs(cluster):
    migrate_lane(cluster)
    restart_cluster(cluster, "another")
    plans = [cluster.get_record(lane).plan for lane in range(2)]
    assert [(plan.epoch, plan.stages) for plan in plans] == [
        (3, plan.stages) for plan in cluster.initial_plan
    ]
    assert all(list(item.lanes.values()) == plans for item in cluster.get_directories())
    cluster.wait_until(lambda: cluster.is_lane_ready(plans[1]), 1)
    cluster.wait_until(lambda: all(map(cluster.is_lane_ready, plans)), 30)
