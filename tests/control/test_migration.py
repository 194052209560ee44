"""Prepare, commit and retire, with a crash of each party in each phase."""

import pytest

from orbitmesh.runtime.simulator.impairments import Impairments
from tests.support.control_cluster import SPARE, ControlCluster, create_lane_plan, replace_satellite


def start_migration(cluster: ControlCluster) -> None:
    cluster.propose_lane(replace_satellite(cluster.initial_plan[0], 16, SPARE))
    cluster.wait_for_phase("preparing", 4)


def test_commit_follows_verification_and_retirement_frees_memory(cluster):
    start_migration(cluster)
    assert cluster.get_record().other_plan.epoch == 2
    cluster.wait_until(lambda: cluster.get_leader_status()["migrations"], 1)
    (migration,) = cluster.get_leader_status()["migrations"]
    assert migration["missing_bytes"] == migration["total_bytes"] > 0
    cluster.wait_for_phase("retiring", 30)
    plan = cluster.get_record().plan
    assert plan.epoch == 2
    assert cluster.is_lane_ready(plan)
    assert cluster.is_lane_ready(cluster.initial_plan[0])
    cluster.wait_until(lambda: all(item.lanes[0] == plan for item in cluster.get_directories()), 1)
    cluster.wait_until(lambda: cluster.get_inventory(16).get_status()["weight_bytes"] == 0, 20)
    assert not any("layer" in name for name in cluster.disks[16].list_files())
    assert cluster.get_record(1).plan.epoch == 1
    assert cluster.get_inventory(10).get_status()["epochs"] == [[1, 1]]
    assert all(item.get_status()["sent_chunk_count"] == 0 for item in cluster.get_directories())


def test_500_mb_move_within_60_s_over_impaired_links(tiny_model):
    impairments = Impairments(
        duplication_probability=0.01, reordering_probability=0.01, truncation_probability=0.002
    )
    cluster = ControlCluster(tiny_model, impairments=impairments)
    start_migration(cluster)
    cluster.wait_for_phase("retiring", 60)
    byte_count = cluster.get_assigned_bytes(SPARE, cluster.get_record().plan)
    assert byte_count > 500e6
    assert byte_count <= cluster.get_inventory(SPARE).get_status()["migrated_bytes"] < 1.1 * byte_count


def test_epoch_in_use_is_retired_only_after_its_station_dies(cluster):
    station = cluster.nodes.stations[2]
    cluster.deployment.epochs_in_use[station].add((0, 1))
    start_migration(cluster)
    cluster.wait_for_phase("retiring", 30)
    cluster.run_for(25)
    assert cluster.is_lane_ready(cluster.initial_plan[0])
    (migration,) = cluster.get_leader_status()["migrations"]
    assert migration["waiting_for"] == [cluster.nodes.get_name(station)]
    cluster.inject("kill", [station])
    cluster.run_for(10)
    assert cluster.get_record().phase == "retiring"
    cluster.wait_for_phase("serving", 10)


def test_retiring_lane_does_not_delay_a_move_that_fits_beside_it(cluster):
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].add((0, 1))
    start_migration(cluster)
    cluster.wait_for_phase("retiring", 30)
    cluster.propose_lane(replace_satellite(cluster.initial_plan[1], 18, SPARE))
    cluster.wait_until(lambda: cluster.get_record(1).plan.epoch == 3, 40)
    assert cluster.get_record().phase == "retiring"


def test_retirement_waits_for_a_station_that_has_not_seen_the_commit(cluster):
    cluster.run_for(1)
    cluster.inject("pause", [cluster.nodes.stations[2]], 14)
    cluster.propose_lane(cluster.initial_plan[0])
    cluster.wait_for_phase("retiring", 10)
    cluster.run_for(3)
    assert cluster.get_record().phase == "retiring"
    cluster.wait_for_phase("serving", 12)


@pytest.mark.parametrize("phase", ["preparing", "retiring"])
@pytest.mark.parametrize("party", ["leader", "controllers", "store", "stations", "source", "destination"])
def test_crash_leaves_old_epoch_intact_and_migration_completes(cluster, phase, party):
    old_plan = cluster.initial_plan[0]
    epochs_in_use = cluster.deployment.epochs_in_use[cluster.nodes.stations[0]]
    epochs_in_use.add((0, 1))
    start_migration(cluster)
    cluster.wait_until(lambda: cluster.get_inventory(SPARE).get_status()["block_count"], 15)
    cluster.wait_for_phase(phase, 30)
    action, nodes = {
        "leader": ("pause", cluster.get_leaders()),
        "controllers": ("kill", cluster.nodes.controllers),
        "store": ("kill", cluster.nodes.stores[:1]),
        "stations": ("wipe", cluster.nodes.stations),
        "source": ("kill", [16]),
        "destination": ("wipe", [SPARE]),
    }[party]
    cluster.inject(action, nodes, 8)
    for _ in range(12):
        cluster.run_for(1)
        assert all(cluster.get_inventory(satellite).is_ready(old_plan) for satellite in (8, 9, 17))
    assert cluster.is_lane_ready(old_plan)
    epochs_in_use.clear()
    cluster.wait_for_phase("serving", 60)
    assert cluster.get_record().plan.epoch == 2
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.get_record().plan), 30)


def test_stuck_migration_is_abandoned_and_its_epoch_is_not_reused(cluster):
    cluster.inject("kill", [SPARE])
    start_migration(cluster)
    cluster.propose_lane(cluster.initial_plan[1])
    cluster.wait_until(lambda: cluster.get_record(1).plan.epoch == 3, 15)
    cluster.run_for(10)
    (migration,) = cluster.get_leader_status()["migrations"]
    assert (migration["phase"], migration["waiting_for"]) == ("preparing", [cluster.nodes.get_name(SPARE)])
    cluster.wait_for_phase("serving", 45)
    assert cluster.get_record().plan.epoch == 1
    cluster.run_for(1)
    assert [item["to_epoch"] for item in cluster.get_leader_status()["abandoned_migrations"]] == [2]
    cluster.inject("kill", cluster.nodes.controllers, 1)
    cluster.wait_until(cluster.get_leaders, 10)
    cluster.propose_lane(cluster.initial_plan[0])
    cluster.wait_until(lambda: cluster.get_record().plan.epoch == 4, 15)


@pytest.fixture
def full_cluster(tiny_model) -> ControlCluster:
    """A cluster whose satellites hold one stage but not two, and whose lane 0 is about to swap its stages."""
    overrides = ["cost_model.hidden_size=1024", "links.rate_mbit_s=250", "board.weight_memory_mb=120"]
    cluster = ControlCluster(tiny_model, overrides)
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].add((0, 1))
    cluster.propose_lane(create_lane_plan(0, [(9, 16), (8, 17)]))
    cluster.wait_for_phase("draining", 4)
    return cluster


def test_lane_that_does_not_fit_is_drained_replaced_and_reopened(full_cluster):
    cluster = full_cluster
    cluster.propose_lane(create_lane_plan(1, [(11, 19), (10, 18)]))
    cluster.run_for(10)
    assert all(item.draining_lanes == {0} for item in cluster.get_directories())
    assert cluster.is_lane_ready(cluster.initial_plan[0])
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].clear()

    def check_memory_and_commit() -> bool:
        status = cluster.get_inventory(8).get_status()
        assert status["weight_bytes"] + status["staged_bytes"] <= 120e6
        return cluster.get_record().plan.epoch == 2

    cluster.wait_until(check_memory_and_commit, 50)
    assert cluster.is_lane_ready(cluster.get_record().plan)
    cluster.wait_until(lambda: all(0 not in item.draining_lanes for item in cluster.get_directories()), 1)
    cluster.wait_until(lambda: cluster.get_record(1).plan.epoch == 3, 50)


def test_failed_replacement_restores_the_old_plan(full_cluster):
    cluster = full_cluster
    cluster.inject("kill", [9], 70)
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].clear()
    cluster.wait_for_phase("replacing", 5)
    cluster.wait_for_phase("restoring", 65)
    cluster.wait_for_phase("serving", 50)
    assert cluster.get_record().plan.epoch == 1
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.initial_plan[0]), 15)
