"""Charges outside a decode step, which the simulator's piece check does not see."""

import numpy as np
import pytest

from orbitmesh.model.steps import get_preview_block_id
from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, ROWS_TASK, TASKS_PER_LAYER
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.prefill_messages import PrefillChunk, PrefillPlan, PromptRank
from tests.support.group_steps import BAND_SETTINGS
from tests.support.mesh_client import record_messages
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


def test_two_stops_are_charged_for_a_whole_layer_and_for_sending_its_rows(tiny_model, monkeypatch):
    chunks, busy_times = record_messages(monkeypatch, PrefillChunk), []
    for is_split in (False, True):
        cluster = MeshCluster(tiny_model, [*BAND_SETTINGS, *RELIABLE_LINKS])
        first, second, other = cluster.initial_plan[0].stages[0].members[:3]
        owner = second if is_split else first
        workers = (*[other] * 4, first, *[owner] * 3, *[other] * 8)
        request = HoldRows(
            1, 1, "stream", "", (300,), 8, True, False, (), None, PrefillPlan(1, workers, 1, PromptRank())
        )
        chunk = PrefillChunk(1, 1, 0, 1, TASKS_PER_LAYER + ROWS_TASK, states=np.full(64, 2**30).tobytes())
        cluster.run_for(1)
        for receiver, message in ((first, request), (second, request), (first, chunk)):
            cluster.call_node(receiver, cluster.get_node(receiver).network.send, receiver, message)
        cluster.run_for(1)
        busy_times.append([cluster.get_status()["nodes"][key]["busy_s"] for key in (first, second)])
    assert busy_times[0][0] > 0.027 and busy_times[1][0] > 0.009
    assert sum(busy_times[1]) == pytest.approx(sum(busy_times[0]))
    (chunk,) = (chunk for chunk in chunks if chunk.task == TASKS_PER_LAYER + ATTENTION_TASK)
    assert chunk.get_extra_bytes(cluster.context.costs) + len(chunk.states + chunk.rows) == 3 * 2 * 4096
