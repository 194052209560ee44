"""The scheduler admits no more prompts than the pipelines can serve in time."""

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.tiers import FLEX_TIER, PRIORITY_TIER
from orbitmesh.satellite.bands.prefill.prompt_order import DEADLINE_PER_POSITION_S
from orbitmesh.station.bands.prefill.scheduler import LAYOUT_INTERVAL_S
from orbitmesh.station.bands.scheduler import backlog
from orbitmesh.station.bands.scheduler.backlog import (
    MAX_SLACK_S,
    MAX_WAIT_S,
    MIN_PROMPT_LIMIT,
    PROMPTS_PER_PIPELINE,
    SHORT_POSITION_COUNT,
    TIER_LIMIT_SHARE,
    Backlog,
    WaitingWork,
)
from tests.bands.test_seating import SchedulerDriver, create_requirements

WIDE_SHELL = ("constellation.plane_count=33", "constellation.raan_spread_deg=165")


@pytest.fixture
def driver(tiny_model, monkeypatch):
    """Its lanes have more slots than its pipelines take prompts."""
    monkeypatch.setattr(backlog, "PROMPTS_PER_PIPELINE", 1)
    driver = SchedulerDriver(tiny_model, *WIDE_SHELL)
    place_prompts(driver, [])
    return driver


def create_prompts(keys, prompt_length, scope="key"):
    return [
        replace(create_requirements(key, False, prompt_length), prefill_count=prompt_length - 1, scope=scope)
        for key in keys
    ]


def place_prompts(driver, prompts, station_index=0):
    for _ in range(2):  # The second layout includes the seats of the prompts that wait.
        placements = driver.place_streams(prompts, station_index)
        driver.cluster.run_for(LAYOUT_INTERVAL_S)
    return sorted(placements)


def get_backlog(driver):
    (backlog,) = driver.scheduler._prefill.get_backlogs(driver.cluster.now).values()
    return backlog


def get_seat_offer(driver, prompt_count, prompt_length):
    place_prompts(driver, [])
    place_prompts(driver, create_prompts(range(prompt_count), prompt_length))
    return driver.scheduler.create_message(driver.cluster.nodes.stations[0], {})


def predict_loads(*prompts, slowdown=1.0, speed=4.0):
    """Each of prompts is (count, scope, weight, work_s, slack_s). A short prompt takes 0.5 s."""
    work = [WaitingWork(*fields) for count, *fields in prompts for _ in range(count)]
    return Backlog(work, speed, 0.5 / SHORT_POSITION_COUNT).predict_loads(slowdown)


def test_offer_shrinks_until_short_prompts_close_their_key_and_reopens_at_once(driver):
    idle, loaded, full, drained = (get_seat_offer(driver, count, 5) for count in (1, 24, 64, 1))
    assert idle.free_slot_count > loaded.free_slot_count > 0 and not loaded.backlogged_scopes
    assert idle.load < loaded.load < 1 < full.load
    assert full.backlogged_scopes == ("key",) and full.free_slot_count > 0
    assert not drained.backlogged_scopes


def test_tiers_pass_the_prompt_limit_only_by_their_shares(driver):
    share, prompts = int(TIER_LIMIT_SHARE * MIN_PROMPT_LIMIT), []
    for first_key, tier, count in [
        (0, FLEX_TIER, share),
        (100, 0, MIN_PROMPT_LIMIT),
        (200, PRIORITY_TIER, share),
    ]:
        prompts += [replace(item, tier=tier) for item in create_prompts(range(first_key, first_key + 40), 5)]
        keys = place_prompts(driver, prompts)
        assert [key for key in keys if key >= first_key] == list(range(first_key, first_key + count))
        prompts = [item for item in prompts if item.key in keys]


def test_burst_is_admitted_only_up_to_the_limit_and_the_rest_in_order_of_arrival(driver):
    limit = MIN_PROMPT_LIMIT
    burst, later = create_prompts(range(limit + 5), 5), create_prompts([1000], 5)
    assert place_prompts(driver, burst, station_index=1) == list(range(limit))
    assert place_prompts(driver, later) == []
    assert place_prompts(driver, burst[-7:], station_index=1) == list(range(limit - 2, limit + 5))
    assert place_prompts(driver, later) == [1000]


def test_burst_on_slow_boards_is_admitted_up_to_the_maximum_wait(tiny_model):
    driver = SchedulerDriver(tiny_model, *WIDE_SHELL, "board.gflops=0.5")
    place_prompts(driver, [])
    speed = get_backlog(driver).speed
    placements = driver.place_streams(create_prompts(range(200), 65))
    admitted = get_backlog(driver)
    assert len(placements) < admitted.prompt_limit
    expected_wait_s = MAX_WAIT_S + 64 * DEADLINE_PER_POSITION_S
    assert sum(item.work_s for item in admitted.prompts) / speed == pytest.approx(expected_wait_s, rel=0.1)


def test_full_pipelines_still_admit_a_resume_a_cached_prompt_and_another_key(driver):
    resume = replace(create_prompts([1000], 5)[0], is_resume=True)
    others = [resume, create_requirements(1001), *create_prompts([1002], 5, "other")]
    assert len(place_prompts(driver, create_prompts(range(40), 5))) == MIN_PROMPT_LIMIT
    assert place_prompts(driver, [*create_prompts([999], 5), *others], station_index=1) == [1000, 1001, 1002]


def test_long_prompts_that_fill_the_pipelines_leave_room_for_a_short_one(tiny_model):
    """Each prompt needs about 30 s of a pipeline."""
    driver, prompts = SchedulerDriver(tiny_model), create_prompts(range(17), 1900)
    assert not get_seat_offer(driver, 17, 1900).backlogged_scopes
    keys = place_prompts(driver, [*prompts, *create_prompts([100], 5)])
    assert len(keys) < len(prompts) and 100 in keys


def test_new_prompt_waits_for_the_overdue_prompts_and_overtakes_the_others():
    assert predict_loads((8, "a", 1, 10, -5))[0]["a"] == pytest.approx(20 / MAX_WAIT_S)
    assert predict_loads((8, "a", 1, 10, 60))[0]["a"] == pytest.approx(70.5 / 4 / (MAX_WAIT_S + MAX_SLACK_S))


def test_huge_prompts_leave_admission_open_while_a_pipeline_is_free():
    assert predict_loads((4, "a", 1, 500, 800))[0]["a"] < 1 < predict_loads((5, "a", 1, 500, 800))[0]["a"]


def test_slow_hosts_stretch_the_wait():
    loads = [predict_loads((5, "a", 1, 4, -1), slowdown=slowdown)[0]["a"] for slowdown in (1, 3)]
    assert loads == pytest.approx([5 / MAX_WAIT_S, 15 / MAX_WAIT_S])


@pytest.mark.parametrize(
    ("speed", "slowdown", "limit"),
    [(1, 1, MIN_PROMPT_LIMIT), (10, 1, 10 * PROMPTS_PER_PIPELINE), (10, 2, 5 * PROMPTS_PER_PIPELINE)],
)
def test_prompts_without_unstarted_work_count_toward_the_limit(speed, slowdown, limit):
    below, full = (
        predict_loads((count, "a", 1, 0, 0), speed=speed, slowdown=slowdown) for count in (limit - 1, limit)
    )
    assert below.get_load("a") <= 1 < full.get_load("a")


def test_backlog_of_one_key_closes_no_other():
    loads, new_scope_load = predict_loads((100, "a", 1, 2, 0), (3, "b", 1, 2, 0))
    assert loads["a"] > 1 > loads["b"] > new_scope_load


def test_key_with_more_weight_may_have_a_longer_backlog():
    loads, _ = predict_loads((18, "a", 1, 2, 0), (18, "b", 3, 2, 0))
    assert loads["a"] > 1 > loads["b"]


@pytest.mark.parametrize(("speed", "key_count"), [(4, MIN_PROMPT_LIMIT), (0.5, 16)], ids=["count", "wait"])
def test_many_keys_with_one_prompt_each_close_admission_for_a_new_key(speed, key_count):
    """Each key delays the new prompt by 0.5 s / speed."""
    prompts = [(1, str(index), 1, 2, 0) for index in range(key_count)]
    assert predict_loads(*prompts[:-1], speed=speed)[1] <= 1 < predict_loads(*prompts, speed=speed)[1]


@pytest.mark.parametrize("weights", [(0.01, 0.01), (100, 100), (20, 80)])
def test_key_without_a_prompt_is_judged_by_its_own_weight(driver, weights):
    prompts = [replace(item, weight=weights[0]) for item in create_prompts(range(50), 600)]
    assert len(place_prompts(driver, prompts)) < len(prompts)
    (short,) = create_prompts([100], 8, "other")
    assert short.key in place_prompts(driver, [*prompts, replace(short, weight=weights[1])])
