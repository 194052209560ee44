"""A rollout continues after damage to its records, and after a failed write of a block."""

import dataclasses
from pathlib import Path

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.drains import DRAINS_KEY
from orbitmesh.protocol.lane_records import COPY_PREFIX
from orbitmesh.protocol.rollouts import ROLLOUT_KEY
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import start_rollout
from orbitmesh.scenario.loading import load_scenario
from tests.control.test_deployments import has_damaged_values, read_control_values
from tests.control.test_lane_closing import start_control_plane
from tests.control.test_rollouts import get_progress, wait_for_end, wait_for_phase
from tests.support.control_cluster import SPARE


@pytest.mark.parametrize(
    ("key_suffix", "is_complete"), [(ROLLOUT_KEY, False), (ROLLOUT_KEY, True), ("lanes/000000", True)]
)
def test_new_leader_keeps_the_model_despite_a_damaged_record(tiny_model, next_model, key_suffix, is_complete):
    cluster = start_control_plane(tiny_model)
    cluster.deploy_model(next_model)
    wait_for_end(cluster) if is_complete else wait_for_phase(cluster, "emptying")
    cluster.inject("kill", cluster.nodes.controllers, 1)
    ((key, value),) = [item for item in read_control_values(cluster).items() if item[0].endswith(key_suffix)]
    damaged_value = value[:-1] + bytes([value[-1] ^ 1])
    cluster.store.execute([Transaction(writes={key: damaged_value}, delete_prefixes=(COPY_PREFIX,))])
    cluster.wait_until(lambda: not has_damaged_values(cluster), 10)
    cluster.run_for(3)
    assert cluster.get_record().plan.model == next_model.identity.weights_digest
    wait_for_end(cluster)
    assert get_progress(cluster)["model"] == "next-model"
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.get_record().plan), 16)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_new_leader_keeps_the_requests_of_damaged_records(tiny_model, next_model, is_cancelled):
    """No lane shows the deploy or the cancellation yet."""
    cluster = start_control_plane(tiny_model)
    if is_cancelled:
        cluster.deploy_model(next_model)
        cluster.wait_for_phase("emptying", 60, lane=1)
    cluster.inject("kill", cluster.nodes.controllers, 1)
    cluster.cancel_rollout() if is_cancelled else cluster.deploy_model(next_model)
    cluster.write_drains([SPARE], 1)
    cluster.run_for(0.5)
    values = read_control_values(cluster)
    cluster.store.execute([Transaction(writes=dict.fromkeys([ROLLOUT_KEY, DRAINS_KEY], b"damaged"))])
    cluster.wait_until(lambda: not has_damaged_values(cluster), 10)
    assert all(read_control_values(cluster)[key] == values[key] for key in (ROLLOUT_KEY, DRAINS_KEY))


def test_deploy_without_a_controller_is_refused(tiny_model, next_model):
    scenario = load_scenario("small", ["service.controller_count=0"])
    deployment = create_deployment(scenario, tiny_model, "mesh")
    with pytest.raises(UsageError, match="controller_count is 0"):
        start_rollout(deployment, PlanHistory(deployment), next_model, "next")


def test_holder_serves_a_block_that_its_disk_has_dropped(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    cluster.disks[8].write_file = lambda name, data: None
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("emptying", 40, lane=1)


def test_holder_that_never_gets_a_block_is_replaced(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    server = cluster.get_inventory(8)._server
    read_range = server._read_block_range
    server._read_block_range = lambda *args: None if "embedding" in args else read_range(*args)
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("emptying", 100, lane=1)


def test_deploy_during_a_reversal_records_the_new_source(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "switching", 0)
    cluster.cancel_rollout()
    cluster.deploy_model(dataclasses.replace(next_model, directory=Path("/moved")))
    assert cluster.get_status()["models"][-1]["source"] == "/moved"


@pytest.mark.xfail(strict=True, reason="only a lane in the phase serving is repaired")
def test_emptying_lane_of_the_outgoing_model_is_repaired(tiny_model, next_model):
    cluster = start_control_plane(tiny_model)
    cluster.deployment.epochs_in_use[cluster.nodes.stations[0]].add((1, 1))
    cluster.deploy_model(next_model)
    cluster.wait_for_phase("emptying", 60, lane=1)
    satellite = cluster.initial_plan[1].stages[0].members[0]
    cluster.inject("kill", [satellite])
    cluster.run_for(90)
    plan = cluster.get_record(1).plan
    assert plan.model == FIRST_MODEL and satellite not in plan.satellite_blocks
