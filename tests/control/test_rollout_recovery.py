"""A rollout continues after damage to its records, and after a failed write of a block."""

import dataclasses
from pathlib import Path

import pytest

from orbitmesh.protocol.rollouts import ROLLOUT_KEY
from orbitmesh.protocol.transactions import Transaction
from tests.control.test_deployments import has_damaged_values, read_control_values
from tests.control.test_lane_closing import start_control_plane
from tests.control.test_rollouts import get_progress, wait_for_end, wait_for_phase


@pytest.mark.parametrize(
    ("key_suffix", "is_complete"), [(ROLLOUT_KEY, False), (ROLLOUT_KEY, True), ("lanes/000000", True)]
)
def test_new_leader_keeps_the_model_despite_a_damaged_record(tiny_model, next_model, key_suffix, is_complete):
    cluster = start_control_plane(tiny_model)
    cluster.deploy_model(next_model)
    wait_for_end(cluster) if is_complete else wait_for_phase(cluster, "emptying")
    cluster.inject("kill", cluster.nodes.controllers, 1)
    ((key, value),) = [item for item in read_control_values(cluster).items() if item[0].endswith(key_suffix)]
    cluster.store.execute([Transaction(writes={key: value[:-1] + bytes([value[-1] ^ 1])})])
    cluster.wait_until(lambda: not has_damaged_values(cluster), 10)
    cluster.run_for(3)
    assert cluster.get_record().plan.model == next_model.identity.weights_digest
    wait_for_end(cluster)
    assert get_progress(cluster)["model"] == "next-model"
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.get_record().plan), 16)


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
