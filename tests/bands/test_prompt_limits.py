"""The scheduler offers no more seats to new prompts than the pipelines can serve in time."""

import pytest
from msgspec.structs import replace

from orbitmesh.station.bands.prefill.scheduler import LAYOUT_INTERVAL_S
from orbitmesh.station.bands.scheduler.backlog import MAX_SLACK_S, MAX_WAIT_S, Backlog, WaitingWork
from tests.bands.test_seating import SchedulerDriver, create_requirements

SLOW_WIDE_SHELL = ("constellation.plane_count=33", "constellation.raan_spread_deg=165", "board.gflops=0.2")


def get_seat_offer(driver, prompt_count, prompt_length):
    prompts = [
        replace(create_requirements(key, context_length=prompt_length), prefill_count=prompt_length - 1)
        for key in range(prompt_count)
    ]
    for _ in range(2):  # The second layout includes the seats of the prompts that wait.
        assert len(driver.place_streams(prompts)) == prompt_count
        driver.cluster.run_for(LAYOUT_INTERVAL_S)
    return driver.scheduler.create_message(driver.cluster.nodes.stations[0], {})


def predict_loads(*prompts, slowdown=1.0):
    """Each of prompts is (count, scope, weight, work_s, slack_s). There are four pipelines."""
    work = [WaitingWork(*fields) for count, *fields in prompts for _ in range(count)]
    return Backlog(work, 4.0, 0.5).predict_loads(slowdown)


def test_offer_shrinks_until_short_prompts_close_their_key_and_reopens_at_once(tiny_model):
    driver = SchedulerDriver(tiny_model, *SLOW_WIDE_SHELL)
    idle, loaded, full, drained = (get_seat_offer(driver, count, 5) for count in (1, 16, 64, 1))
    assert idle.free_slot_count > loaded.free_slot_count > 0 and not loaded.backlogged_scopes
    assert idle.load < loaded.load < 1 < full.load
    assert full.backlogged_scopes == ("key",) and full.free_slot_count > 0
    assert not drained.backlogged_scopes


def test_stations_together_are_offered_the_prompts_that_reach_the_limit(tiny_model):
    driver = SchedulerDriver(tiny_model, *SLOW_WIDE_SHELL[:2], "board.gflops=0.5")
    offered_count = get_seat_offer(driver, 0, 65).free_slot_count * len(driver.cluster.nodes.stations)
    prompts = [
        replace(create_requirements(key, context_length=65), prefill_count=64) for key in range(offered_count)
    ]
    backlog = driver.scheduler._prefill.get_backlog(driver.cluster.now)
    driver.place_streams(prompts)
    work_s = sum(item.work_s for item in driver.scheduler._prefill.get_backlog(driver.cluster.now).prompts)
    assert work_s / backlog.speed == pytest.approx(MAX_WAIT_S, rel=0.1)


@pytest.mark.parametrize(("prompt_count", "backlogged_scopes"), [(12, ()), (17, ("key",))])
def test_long_prompts_close_their_key_only_if_one_would_wait_a_minute(
    tiny_model, prompt_count, backlogged_scopes
):
    """Each prompt needs about 30 s of a pipeline."""
    message = get_seat_offer(SchedulerDriver(tiny_model), prompt_count, 1900)
    assert message.backlogged_scopes == backlogged_scopes


def test_new_prompt_waits_for_the_overdue_prompts_and_overtakes_the_others():
    assert predict_loads((8, "a", 1, 10, -5))[0]["a"] == pytest.approx(20 / MAX_WAIT_S)
    assert predict_loads((8, "a", 1, 10, 60))[0]["a"] == pytest.approx(70.5 / 4 / (MAX_WAIT_S + MAX_SLACK_S))


def test_huge_prompts_leave_admission_open_while_a_pipeline_is_free():
    assert predict_loads((4, "a", 1, 500, 800))[0]["a"] < 1 < predict_loads((5, "a", 1, 500, 800))[0]["a"]


def test_slow_hosts_stretch_the_wait():
    loads = [predict_loads((10, "a", 1, 2, -1), slowdown=slowdown)[0]["a"] for slowdown in (1, 3)]
    assert loads == pytest.approx([5 / MAX_WAIT_S, 15 / MAX_WAIT_S])


def test_backlog_of_one_key_closes_no_other():
    loads, new_scope_load = predict_loads((100, "a", 1, 2, 0), (3, "b", 1, 2, 0))
    assert loads["a"] > 1 > loads["b"] > new_scope_load


def test_key_with_more_weight_may_have_a_longer_backlog():
    loads, _ = predict_loads((18, "a", 1, 2, 0), (18, "b", 3, 2, 0))
    assert loads["a"] > 1 > loads["b"]


def test_many_keys_with_one_prompt_each_close_admission_for_a_new_key():
    prompts = [(1, str(index), 1, 2, 0) for index in range(130)]
    assert predict_loads(*prompts[:110])[1] < 1 < predict_loads(*prompts)[1]
