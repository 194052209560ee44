"""Charges outside a decode step, which the simulator's piece check does not see."""

import numpy as np
import pytest

from orbitmesh.model.steps import get_preview_block_id
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.prefill_messages import PrefillChunk, PrefillPlan
from orbitmesh.satellite.bands.prefill.worker import ATTENTION_TASK, ROWS_TASK, TASKS_PER_LAYER
from tests.support.group_steps import BAND_SETTINGS
from tests.support.mesh_cluster import RELIABLE_LINKS, MeshCluster


def test_wiped_satellite_gets_its_previews_over_links(tiny_model):
    cluster, block_id = MeshCluster(tiny_model, [*BAND_SETTINGS, *RELIABLE_LINKS]), get_preview_block_id(0)
    satellite = cluster.initial_plan[0].stages[0].members[1]
    assert cluster.context.costs.get_block_bytes(block_id) == 4 * 2 * 4096 * 8
    cluster.inject("wipe", [satellite], 0.1)
    cluster.run_for(0.11)
    inventory = cluster.get_node(satellite).inventory
    assert inventory.get_block(block_id) is None
    cluster.wait_until(inventory.get_ready_plans, 120)
    assert inventory.get_block(block_id).tobytes() == cluster.context.previews[0].tobytes()


def test_prefill_worker_is_charged_for_rows_that_another_worker_made(tiny_model):
    """A chunk reaches a worker at ATTENTION_TASK if the plan changed after its ROWS_TASK."""
    busy_times = []
    for task in (ROWS_TASK, ATTENTION_TASK):
        cluster = MeshCluster(tiny_model, [*BAND_SETTINGS, *RELIABLE_LINKS])
        worker, other = cluster.initial_plan[0].stages[0].members[:2]
        plan = PrefillPlan(1, ((other, other, worker, worker, other, other, other, other),), 1, 0.0)
        request = HoldRows(1, 1, "stream", "", (300,), 8, True, False, (1,), None, plan)
        chunk = PrefillChunk(1, 1, 0, 0, 1, TASKS_PER_LAYER + task, np.full(64, 2**30).tobytes(), NO_QUARTER)
        cluster.run_for(1)
        for message in (request, chunk):
            cluster.call_node(worker, cluster.get_node(worker).network.send, worker, message)
        cluster.run_for(1)
        busy_times.append(cluster.get_status()["nodes"][worker]["busy_s"])
    assert busy_times[0] > 0.027
    assert busy_times[1] == pytest.approx(busy_times[0])
