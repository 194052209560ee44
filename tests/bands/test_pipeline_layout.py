"""The scheduler's pipelines: their stops, how they follow the spares, and which prompts they get."""

from itertools import combinations, pairwise
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from orbitmesh.protocol.prefill_messages import list_owners
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.station.bands.prefill import layout_search
from orbitmesh.station.bands.prefill.scheduler import LAYOUT_INTERVAL_S
from orbitmesh.station.bands.scheduler.fleet_view import REPORT_LIFETIME_S
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from tests.bands.test_seating import SchedulerDriver, create_requirements
from tests.support.mesh_cluster import SLICED_BANDS
from tests.support.pipelines import disable_deepening


def create_prompt(key, count=100, **fields):
    return replace(create_requirements(key, context_length=count + 1), prefill_count=count, **fields)


def list_workers(driver, streams, **options):
    driver.cluster.run_for(LAYOUT_INTERVAL_S)
    return [item.workers for item in driver.place_streams(streams, **options).values()]


def check_blocks(driver, workers):
    view, rings = driver.scheduler.view, driver.cluster.initial_plan[0].layer_stage_indexes
    assert [view.coordinates[key][1] for key in workers] == [ring for ring in rings for _ in range(4)]
    quarters = [view.missing_quarters[view.coordinates[key]] for key in workers]
    assert all(first != second for first, second in zip(quarters[2::4], quarters[3::4], strict=True))


@pytest.mark.parametrize("seed", range(20))
def test_assignment_is_the_cheapest_subsequence(seed):
    random, spares = np.random.default_rng(seed), np.arange(13)
    kinds, entry_delays = random.integers(2, size=13), random.random((1, 13)) / 20
    hop_delays = random.random((13, layout_search.SUCCESSOR_COUNT)) / 10
    stops = np.zeros(5, layout_search.STOP_DTYPE)
    stops["is_first"][[0, 3]], stops["needs_other_kind"][[1, 2, 4]] = True, True
    stops["satellite"], stops["move_cost_s"] = random.permutation(13)[:5], random.random(5) / 10
    stops["entry_index"] = [-1, -1, 0, -1, -1]

    def get_cost(keys):
        hops = [pair for pair, stop in zip(pairwise(keys), stops[1:], strict=True) if not stop["is_first"]]
        if any(kinds[a] == kinds[b] for a, b in hops):
            return np.inf
        hop_s = sum([*hop_delays[a], *[layout_search.DISTANT_HOP_S] * 3][b - a - 1] for a, b in hops)
        return hop_s + stops["move_cost_s"] @ (stops["satellite"] != keys) + entry_delays[0, keys[2]]

    best_cost = min(map(get_cost, combinations(spares, 5)))
    assert (layout_search.count_unused_spares(kinds, stops) >= 0) == (best_cost < np.inf)
    if best_cost < np.inf:
        satellites = layout_search.assign_stops(spares, kinds, hop_delays, entry_delays, stops)
        assert get_cost(satellites) == pytest.approx(best_cost)


def test_every_prompt_has_a_valid_pipeline_while_lanes_take_all_spares_and_return_them(tiny_model):
    """The scheduled links have 28 slots, and only priority streams get further ones."""
    driver, stop_counts = SchedulerDriver(tiny_model, *SLICED_BANDS), set()
    decoding = [*map(create_requirements, range(28))]
    decoding[24:] = [replace(item, tier=PRIORITY_TIER) for item in decoding[24:]]
    for decoding_count in [*range(0, 29, 2), 16, 0]:
        streams = [*map(create_prompt, range(100, 103)), *decoding[:decoding_count]]
        driver.cluster.run_for(LAYOUT_INTERVAL_S)
        placements, pipelines = driver.place_streams(streams), driver.scheduler.list_pipelines()
        for key in range(100, 103):
            check_blocks(driver, placements[key].workers)
            assert tuple(dict.fromkeys(placements[key].workers)) in pipelines
        stop_counts.add(len(workers := sum(pipelines, ())))
        members = {key for index in range(decoding_count) for key in sum(placements[index].lane.groups, ())}
        assert len(workers) == len(set(workers)) and (members.isdisjoint(workers) or len(pipelines) == 1)
    assert min(stop_counts) <= 8 and max(stop_counts) >= 40


def test_prompts_take_idle_pipelines(tiny_model):
    driver = SchedulerDriver(tiny_model)
    streams = [create_prompt(key, count) for key, count in enumerate((900, 800, 700, 600))]
    assert len(set(list_workers(driver, streams))) == 4


@pytest.mark.parametrize("is_shared", [False, True])
def test_prompt_prefers_the_pipeline_that_already_copies_its_prefix(tiny_model, is_shared):
    """The two prompts' sources are at opposite ends of the shell."""
    driver = SchedulerDriver(tiny_model)
    first = replace(create_prompt(0, 4), context_length=1029, anchor=0, segment_digests=(0,) * 8)
    second = replace(first, key=1, anchor=68, segment_digests=(0 if is_shared else 1,) * 8)
    first_workers, second_workers = list_workers(driver, [first, second])
    assert (first_workers == second_workers) == is_shared


def test_short_prompt_avoids_the_pipeline_of_the_slowest_prompt(tiny_model):
    driver = SchedulerDriver(tiny_model, *SLICED_BANDS)
    list_workers(driver, [])
    streams = [create_prompt(key, 200) for key in range(len(driver.scheduler.list_pipelines()))]
    list_workers(driver, streams)
    *workers, first_choice = list_workers(driver, [*streams, create_prompt(100, 40)])
    slow_key = workers.index(first_choice)
    streams[slow_key] = create_prompt(slow_key, 1000)
    list_workers(driver, streams)
    *workers, second_choice = list_workers(driver, [*streams, create_prompt(101, 40)])
    assert second_choice in workers and second_choice != workers[slow_key]


def test_lost_stop_is_replaced_at_once_and_no_other_moves(tiny_model):
    driver, streams = SchedulerDriver(tiny_model, *SLICED_BANDS), [create_prompt(0)]
    (workers,) = list_workers(driver, streams)
    for _ in range(3):
        new_workers = driver.place_streams(streams, suspects=(workers[5],))[0].workers
        check_blocks(driver, new_workers)
        assert {old for old, new in zip(workers, new_workers, strict=True) if old != new} == {workers[5]}
        workers = new_workers


@pytest.mark.parametrize(
    ("position_count", "may_deepen", "expected_count"), [(40, True, 0), (600, False, 1), (600, True, 1)]
)
def test_prompt_changes_to_an_idle_pipeline_once_and_only_for_a_large_gain(
    tiny_model, monkeypatch, position_count, may_deepen, expected_count
):
    """Each prompt's workers also change once if its pipeline deepens."""
    if not may_deepen:
        disable_deepening(monkeypatch)
    driver, streams = SchedulerDriver(tiny_model), [create_prompt(key, position_count) for key in range(2)]
    view = driver.scheduler.view
    suspects = tuple(set(driver.cluster.nodes.satellites) - set(view.members[0].ravel().tolist()))
    history = [list_workers(driver, streams, suspects=suspects)]
    assert history[0][0] == history[0][1]
    driver.cluster.run_for(REPORT_LIFETIME_S)
    view.refresh_links(driver.cluster.now)
    history += [list_workers(driver, streams) for _ in range(8)]
    changes = [(a, b) for pair in pairwise(history) for a, b in zip(*pair, strict=True) if a != b]
    deepening_count = sum(len(set(b)) > len(set(a)) for a, b in changes)
    assert deepening_count == (len(streams) if may_deepen and expected_count else 0)
    assert len(changes) - deepening_count == expected_count


def test_finished_layer_keeps_a_worker_whose_stop_moves(tiny_model):
    driver, prompt = SchedulerDriver(tiny_model), create_prompt(0)
    (workers,) = list_workers(driver, [prompt])
    (pipeline,) = (item for item in driver.scheduler._prefill._layout.pipelines if item.workers == workers)
    pipeline.workers = next(
        item for item in driver.scheduler._prefill._layout.pipelines if item is not pipeline
    ).workers
    prompt = replace(prompt, prefill_count=10, finished_counts=(100, 100, 95, 90))
    assert driver.place_streams([prompt])[0].workers == workers[:4] + pipeline.workers[4:]


def test_owner_without_memory_is_replaced_for_that_prompt_only(tiny_model):
    driver, prompt = SchedulerDriver(tiny_model, *SLICED_BANDS), create_prompt(0)
    (workers,) = list_workers(driver, [prompt])
    owner = list_owners(workers)[1]
    streams = [replace(prompt, full_satellites=(owner,))]
    (new_workers,) = list_workers(driver, streams)
    check_blocks(driver, new_workers)
    assert {old for old, new in zip(workers, new_workers, strict=True) if old != new} == {owner}
    assert list_workers(driver, streams) == [new_workers] and owner in sum(
        driver.scheduler.list_pipelines(), ()
    )


def test_pipelines_stay_on_the_side_of_a_lost_plane_that_has_the_lane(tiny_model):
    driver = SchedulerDriver(tiny_model, "emulation.start_time_s=92")
    driver.report_silence(range(16, 24))
    assert min(min(workers) for workers in list_workers(driver, list(map(create_prompt, range(6))))) >= 24


def test_closed_band_has_no_stop(tiny_model):
    driver = SchedulerDriver(tiny_model, closed_bands={0})
    assert list_workers(driver, [create_prompt(0)])
    assert {
        driver.scheduler.view.coordinates[key][0] for key in sum(driver.scheduler.list_pipelines(), ())
    } == {1, 2, 3}


def test_new_scheduler_keeps_the_workers_of_running_prompts(tiny_model):
    driver, streams = SchedulerDriver(tiny_model, *SLICED_BANDS), list(map(create_prompt, range(3)))
    placements, cluster = driver.place_streams(streams), driver.cluster
    driver.scheduler = BandScheduler(
        cluster.context, dict(enumerate(cluster.initial_plan)), (), Random(1), cluster.now
    )
    changes = driver.place_streams([replace(item, placement=placements[item.key]) for item in streams])
    assert all(item.workers == placements[key].workers for key, item in changes.items())
    assert {tuple(dict.fromkeys(item.workers)) for item in placements.values()} <= set(
        driver.scheduler.list_pipelines()
    )


def test_finished_layer_that_loses_a_worker_gets_complementary_quarters(tiny_model):
    driver, prompt = SchedulerDriver(tiny_model, *SLICED_BANDS), create_prompt(0)
    (workers,) = list_workers(driver, [prompt])
    flipped = (*workers[:1], workers[3], workers[3], workers[1], workers[1], *workers[5:])
    driver.scheduler._streams[driver.cluster.nodes.stations[0]][0].prefill.workers = flipped
    prompt = replace(prompt, prefill_count=0, finished_counts=(100,) * 4)
    check_blocks(driver, driver.place_streams([prompt], suspects=(workers[3],))[0].workers)


def test_new_scheduler_repairs_a_pipeline_that_it_knows_only_from_mixed_workers(tiny_model):
    driver, prompt = SchedulerDriver(tiny_model, *SLICED_BANDS), create_prompt(0)
    placement, cluster = driver.place_streams([prompt])[0], driver.cluster
    first, second = placement.workers[2:4]
    mixed = replace(placement, workers=(second, second, second, first, *placement.workers[4:]))
    driver.scheduler = BandScheduler(
        cluster.context, dict(enumerate(cluster.initial_plan)), (), Random(1), cluster.now
    )
    check_blocks(driver, driver.place_streams([replace(prompt, placement=mixed)])[0].workers)
