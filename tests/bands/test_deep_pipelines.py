"""A pipeline with a long backlog gets four stops per layer while other pipelines are idle."""

from dataclasses import replace

import pytest

from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER, can_send_head_outputs
from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.loading import load_scenario
from tests.bands.test_pipeline_layout import check_blocks, create_prompt, list_workers
from tests.bands.test_seating import SchedulerDriver
from tests.faults.test_lost_workers import isolate_worker
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import SLICED_BANDS, start_mesh
from tests.support.pipelines import count_jobs, list_plans

STANDING_STOP_COUNT, DEEP_STOP_COUNT = 8, 14
"""Of 4 layers in 2 rings."""


def count_stops(driver, streams):
    """Return those of each stream's pipeline, once the layout has followed their backlogs."""
    list_workers(driver, streams)
    pipelines = list_workers(driver, streams)
    for workers in pipelines:
        check_blocks(driver, workers)
    satellites = sum(driver.scheduler.list_pipelines(), ())
    assert len(satellites) == len(set(satellites))
    return [len(set(workers)) for workers in pipelines]


def test_depth_follows_the_backlog_and_the_idle_pipelines(tiny_model):
    driver, long_prompt = SchedulerDriver(tiny_model, *SLICED_BANDS), create_prompt(0, 900)
    assert count_stops(driver, [create_prompt(100, 200)]) == [STANDING_STOP_COUNT]
    assert count_stops(driver, [long_prompt]) == [DEEP_STOP_COUNT]
    others = [create_prompt(key, 200) for key in range(1, len(driver.scheduler.list_pipelines()) + 1)]
    assert max(count_stops(driver, [long_prompt, *others])) == STANDING_STOP_COUNT
    assert count_stops(driver, [long_prompt]) == [DEEP_STOP_COUNT]
    count_stops(driver, [])
    assert max(map(len, driver.scheduler.list_pipelines())) == STANDING_STOP_COUNT


def test_long_prompt_on_an_idle_fleet_needs_under_11_ms_per_position(tiny_model):
    """Two stops per layer need 15 ms."""
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    start_time, stream = cluster.now, open_stream(cluster, create_token_ids(900), 2)
    stream.check_reply()
    assert stream.times[0] - start_time < 900 * 0.011


@pytest.mark.parametrize("kind", range(TASKS_PER_LAYER))
def test_lost_stop_of_each_kind_is_replaced_within_the_job(tiny_model, monkeypatch, kind):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(600), 2)
    cluster.wait_until(lambda: any(report.row_count > 100 for report in reports), 10)
    workers = list_plans(chains)[-1].workers
    assert len(set(workers)) == DEEP_STOP_COUNT
    isolate_worker(cluster, workers[TASKS_PER_LAYER + kind])
    stream.check_reply()
    assert count_jobs(chains) == 1 and workers[TASKS_PER_LAYER + kind] in dict(list_plans(chains)[-1].losses)


def test_head_outputs_that_exceed_a_state_stay_on_their_satellite(tiny_model):
    scenario, shape = load_scenario("small", SLICED_BANDS), tiny_model.config.shape
    assert can_send_head_outputs(CostModel(scenario, shape))
    assert not can_send_head_outputs(CostModel(scenario, replace(shape, query_size=2 * shape.hidden_size)))
