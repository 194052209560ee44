"""A long prompt loses consecutive stops near its end, when the earlier layers show no more progress."""

import pytest

from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.run_messages import PrefillProgress
from tests.bands.test_stops import lose_stops
from tests.faults.test_lost_workers import isolate_worker
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS
from tests.support.pipelines import count_jobs, list_plans, start_pipeline

LOST_LAYER = 2


def start_long_prompt(checkpoint, monkeypatch):
    """Return (cluster, pipelines, stream, chains) once 260 of 300 positions have finished, after 15 s."""
    cluster, pipelines = start_pipeline(checkpoint, monkeypatch, (*BANDS, "board.gflops=1.8"))
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(301), 1)
    cluster.wait_until(lambda: any(report.row_count > 260 for report in reports), 60)
    return cluster, pipelines, stream, chains


@pytest.mark.parametrize("tasks", [(8, 9), (8, 9, 12, 13)], ids=["one-layer", "two-layers"])
def test_new_owner_copies_the_rows_that_the_lane_has(tiny_model, monkeypatch, tasks):
    """Computing them again would take over 8.5 s, and is no progress."""
    cluster, pipelines, stream, chains = start_long_prompt(tiny_model, monkeypatch)
    lose_stops(cluster, pipelines, tasks)
    stream.check_reply()
    assert count_jobs(chains) == 1 and list_plans(chains)[-1].rebuilt_positions[LOST_LAYER] > 160


def test_lanes_holder_can_be_lost_with_the_stops(tiny_model, monkeypatch):
    """The station first names the holder as the source, and learns of its loss later."""
    cluster, pipelines, stream, chains = start_long_prompt(tiny_model, monkeypatch)
    lose_stops(cluster, pipelines, (8, 9))
    cluster.wait_until(lambda: list_plans(chains)[-1].losses, 3)
    (holder,) = list_plans(chains)[-1].earlier_workers[LOST_LAYER]
    isolate_worker(cluster, holder)
    stream.check_reply()
    assert count_jobs(chains) == 1 and holder in dict(list_plans(chains)[-1].losses)
