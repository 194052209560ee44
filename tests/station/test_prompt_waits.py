"""On bands, a prompt is admitted only if a pipeline of its model will start it in time."""

from random import Random

import pytest
from msgspec.structs import replace

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.station.bands.scheduler.backlog import MAX_DELAY_S, PipelineQueue, WaitingWork
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from tests.bands.test_prompt_limits import WIDE_SHELL, create_prompts, place_prompts
from tests.bands.test_seating import SchedulerDriver
from tests.faults.test_starved_hosts import set_lateness
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh

SINGLE_PIPELINE = ("constellation.plane_count=2", "service.ring_direction=along_planes")


def check_burst(driver, model):
    """Each prompt needs 15 s of a pipeline, so a third one in its queue would start too late."""
    place_prompts(driver, [])
    pipeline_count = sum(item.region.model == model for item in driver.scheduler._prefill._queues)
    prompts = [replace(item, model=model) for item in create_prompts(range(30), 1000)]
    assert pipeline_count < len(driver.place_streams(prompts)) <= 2 * pipeline_count < len(prompts)
    return prompts


def test_burst_of_long_prompts_is_admitted_as_far_as_the_pipelines_start_it_in_time(tiny_model):
    check_burst(SchedulerDriver(tiny_model), FIRST_MODEL)


def test_prompt_that_has_waited_too_long_is_overtaken_only_by_other_keys(tiny_model):
    driver = SchedulerDriver(tiny_model, *SINGLE_PIPELINE)
    waiting = [*create_prompts([0], 1900), *create_prompts([3], 5)]
    assert place_prompts(driver, waiting) == [0, 3] and len(driver.scheduler.list_pipelines()) == 1
    driver.cluster.run_for(MAX_DELAY_S)
    place_prompts(driver, waiting)
    prompts = [*waiting, *create_prompts([1], 5), *create_prompts([2], 5, "other")]
    assert sorted(driver.place_streams(prompts)) == [0, 2, 3]  # The next layout adds a pipeline.


@pytest.mark.parametrize(("overtaken_s", "is_admitted"), [(0, True), (40, True), (60, False)])
def test_slow_prompt_admits_short_ones_for_as_long_as_it_has_run(tiny_model, overtaken_s, is_admitted):
    """The long prompt is first for 50 s without progress, and then behind another for overtaken_s."""
    driver, prompts = SchedulerDriver(tiny_model, *SINGLE_PIPELINE), create_prompts([0], 1900)
    place_prompts(driver, prompts)
    driver.cluster.run_for(50)
    place_prompts(driver, prompts)
    assert place_prompts(driver, [*prompts, *create_prompts([1], 5)]) == [0, 1]
    driver.cluster.run_for(overtaken_s)
    place_prompts(driver, prompts)
    assert (2 in place_prompts(driver, [*prompts, *create_prompts([2], 5)])) == is_admitted


def count_short_refusals(checkpoint, lateness_s, prompt_length, duration_s):
    """Send a prompt of 10 tokens every 4 s, beside one of prompt_length that has no token for duration_s."""
    cluster = start_mesh(checkpoint, None, *BANDS, *SINGLE_PIPELINE, "board.gflops=2")
    set_lateness(cluster, lateness_s)
    long_stream, streams = open_stream(cluster, create_token_ids(prompt_length), 1, return_trace=False), []
    for seed in range(1, duration_s // 4):
        cluster.run_for(4)
        streams.append(open_stream(cluster, create_token_ids(10, seed), 1))
    cluster.wait_until(lambda: all(stream.stream_id or stream.error for stream in streams), 10)
    if long_stream.error or long_stream.tokens:
        pytest.fail("The long prompt has ended before duration_s")
    return sum(bool(stream.error) for stream in streams)


def test_long_prompt_on_late_hosts_leaves_admission_open_for_short_ones(tiny_model):
    assert count_short_refusals(tiny_model, 0.012, 1900, 60) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An overdue prompt precedes its key's new ones")
def test_long_prompt_past_its_deadline_leaves_admission_open_for_short_ones(tiny_model):
    assert count_short_refusals(tiny_model, 0.012, 600, 48) == 0


def test_idle_pipelines_of_another_model_admit_no_prompt_and_stay_open(tiny_model):
    driver = SchedulerDriver(tiny_model, *WIDE_SHELL)
    cluster, plans = driver.cluster, dict(enumerate(driver.cluster.get_current_plan()))
    plans[0] = replace(plans[0], model="next")
    driver.scheduler = BandScheduler(cluster.context, plans, (), Random(0), cluster.now)
    prompts = check_burst(driver, "next")
    assert 100 in place_prompts(driver, [*prompts, *create_prompts([100], 1000)])


def test_other_keys_delay_a_prompt_only_by_their_share():
    queue = PipelineQueue(1.0, (WaitingWork("a", 3, 100, 0),))
    delays = [queue.predict_delay(WaitingWork("b", weight, 2, 0), 1.0, 1.0) for weight in (1, 3)]
    assert delays[0] - delays[1] == pytest.approx(4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The prompts join the remaining queues")
def test_admitted_prompts_start_within_a_minute_after_pipelines_close(tiny_model):
    driver = SchedulerDriver(tiny_model)
    prompts = check_burst(driver, FIRST_MODEL)
    keys = driver.place_streams(prompts)
    streams = [item for item in prompts if item.key in keys]
    driver.scheduler.record_drains(
        frozenset(key for plan in driver.cluster.initial_plan[1:] for key in plan.stage_indexes)
    )
    for _ in range(3):
        place_prompts(driver, streams)
    queues = driver.scheduler._prefill._queues.items()
    assert max(key.slowdown * sum(item.work_s for item in items[:-1]) for key, items in queues) <= 60
