"""Restarts of the whole cluster on the same store and disks."""

import dataclasses

import pytest
from msgspec.structs import replace

from orbitmesh.controller.record_store import RELOAD_INTERVAL_S
from orbitmesh.protocol.lane_records import (
    CONTROL_PREFIX,
    DEPLOYMENT_KEY,
    LAST_EPOCH_KEY,
    LEASE_PREFIX,
    verify_values,
)
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.satellite.weights.manifest import write_manifest
from orbitmesh.store.lease import TAKEOVER_TIMEOUT_S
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


@pytest.mark.parametrize("change", [{"decode_mode": "band"}, {"expert_hosts": (((SPARE, 9999),) * 8,) * 4}])
def test_satellite_ignores_the_plans_of_another_layout_or_constellation(cluster, change):
    """No station can correct it meanwhile."""
    stages = [replace(stage, missing_quarters=(0, 1)) for stage in cluster.initial_plan[0].stages]
    plan = replace(cluster.initial_plan[0], epoch=9, stages=tuple(stages), **change)
    cluster.inject("kill", cluster.nodes.stations, 3)
    cluster.inject("kill", [8], 1)
    write_manifest(cluster.disks[8], cluster.context.model_digest, [plan])
    cluster.run_for(2)
    assert cluster.get_inventory(8).get_status()["epochs"] == []
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.initial_plan[0]), 30)
    assert cluster.get_inventory(8).get_status()["migrated_bytes"] == 0


def test_preload_replaces_a_disk_that_was_filled_over_links(cluster):
    disk = MemoryDisk()
    write_manifest(disk, cluster.context.model_digest, [cluster.initial_plan[1]])
    cluster.deployment.preload_satellite(8, disk, keeps_rollout=True)
    assert disk.list_files() == cluster.disks[8].list_files()


def read_control_values(cluster):
    return cluster.store.execute([Transaction(read_prefixes=(CONTROL_PREFIX,))])[0].values


def has_damaged_values(cluster):
    return any(not key.startswith(LEASE_PREFIX) for key in verify_values(read_control_values(cluster))[1])


@pytest.mark.parametrize(
    ("key_suffix", "expected_epochs"),
    [
        ("first", [2, 3]),
        ("lanes/000000", [3, 1]),
        ("revisions", [2, 1]),
        ("last-epoch", [2, 1]),
        ("deployment", [2, 1]),
        ("owner", [2, 1]),
        (("first", "lanes/000000", "revisions", "last-epoch", "deployment"), [3, 3]),
    ],
)
def test_damaged_value_is_never_used_and_is_replaced(cluster, key_suffix, expected_epochs):
    migrate_lane(cluster)
    values = {key: value for key, value in read_control_values(cluster).items() if key.endswith(key_suffix)}
    assert values
    writes = {key: value[:-1] + bytes([value[-1] ^ 2]) for key, value in values.items()}
    cluster.store.execute([Transaction(writes=writes)])
    cluster.inject("kill", cluster.nodes.stations[:1], 0.1)
    cluster.run_for(TAKEOVER_TIMEOUT_S + 3)
    cluster.wait_until(lambda: not has_damaged_values(cluster), RELOAD_INTERVAL_S + 3)
    plans = {lane: cluster.get_record(lane).plan for lane in range(2)}
    assert [plan.epoch for plan in plans.values()] == expected_epochs
    cluster.wait_until(lambda: all(item.lanes == plans for item in cluster.get_directories()), 3)
    cluster.wait_until(lambda: all(map(cluster.is_lane_ready, plans.values())) and cluster.get_leaders(), 60)
    cluster.propose_lane(plans[1])
    cluster.wait_until(lambda: cluster.get_record(1).plan.epoch > max(expected_epochs), 20)


def test_epochs_continue_from_the_counter_of_the_first_release(cluster):
    old_values = {LAST_EPOCH_KEY: b"41", DEPLOYMENT_KEY: b"0123456789abcdef"}
    cluster.store.execute([Transaction(writes=old_values)])
    restart_cluster(cluster, "another")
    assert cluster.get_record().plan.epoch == 42


def test_stations_that_start_on_a_full_store_wait_for_their_own_deployment(cluster):
    """A full store refuses the launcher's first write until the running stations have deleted streams."""
    cluster.inject("kill", range(cluster.nodes.stores[0]), 1)
    deployment = cluster._deployment = dataclasses.replace(cluster.deployment, placement="another")
    cluster.run_for(3)
    cluster.store.execute(deployment.create_bootstrap_transactions())
    cluster.wait_until(lambda: all(item.get_status()["epoch"] == 2 for item in cluster.get_directories()), 20)
