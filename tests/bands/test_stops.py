"""One prompt on a pipeline of two stops per layer, whose stops move as it runs."""

import itertools
from random import Random

import pytest

from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.placement.bands.pipeline_shape import StopTime
from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.prefill_messages import PrefillChunk, list_owners
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.satellite.bands.prefill.progress import REPORT_INTERVAL_S
from orbitmesh.station.bands.prefill.job import SILENCE_TIMEOUT_S
from tests.faults.test_lost_workers import find_unused_satellite, isolate_worker, report_worker_as_cut_off
from tests.support.mesh_client import (
    create_token_ids,
    delay_messages,
    filter_messages,
    open_stream,
    record_messages,
)
from tests.support.mesh_cluster import BANDS, SLICED_BANDS, start_mesh
from tests.support.pipelines import (
    count_jobs,
    draw_workers,
    get_owner,
    ignore_lane_rows,
    list_plans,
    move_layer,
    override_workers,
    start_pipeline,
)


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("settings", [BANDS, SLICED_BANDS], ids=["whole", "sliced"])
def test_prompt_advances_by_one_chunk_per_stop_time(tiny_model, monkeypatch, settings, depth):
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, settings, depth)
    times = []

    def record_time(_network, destination, message):
        if isinstance(message, PrefillChunk) and message.task == 4 * 3 - (workers[11] == workers[12]):
            times.append(cluster.now)
        return True

    filter_messages(monkeypatch, record_time)
    open_stream(cluster, create_token_ids(81), 2).check_reply()
    interval_s = (times[-1] - times[0]) / (len(times) - 1)
    assert interval_s * len(times) == pytest.approx(80 * 0.028 / depth, rel=0.03)
    assert interval_s == pytest.approx(StopTime(cluster.context.costs, workers).get_interval(40, 1), rel=0.02)


@pytest.mark.parametrize("depths", [(2,), (1, 2), (1, 2, 4)])
def test_stops_that_all_move_lose_and_repeat_little(tiny_model, monkeypatch, depths):
    """Some chunks then find the new worker of their quarters without them."""
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    chunks, chains = record_messages(monkeypatch, PrefillChunk), record_messages(monkeypatch, WorkerChain)
    stream, random = open_stream(cluster, create_token_ids(401), 2), Random(1)
    while not stream.tokens:
        cluster.run_for(0.5)
        pipelines.append(draw_workers(cluster, random.choice(depths), random))
    stream.check_reply()
    assert count_jobs(chains) == 1 and len({plan.workers for plan in list_plans(chains)}) > 8
    assert any(chunk.return_count for chunk in chunks)
    assert all(plan.awaited_position < 0 for plan in list_plans(chains))
    assert (
        cluster.sum_statuses("prefill_pass_total", cluster.nodes.satellites) <= 200 * 4 * max(depths) * 1.05
    )
    ranges = [chunk for chunk in chunks if chunk.task == 0]
    assert len(ranges) < len(pipelines) and all(chunk.end_position == 400 for chunk in ranges)


@pytest.mark.parametrize("depth", [1, 2, 4])
def test_prompt_log_probabilities_need_the_last_layers_quarters(tiny_model, monkeypatch, depth):
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS, depth)
    chunks = record_messages(monkeypatch, PrefillChunk)
    sampling = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)
    open_stream(cluster, create_token_ids(20), 2, sampling=sampling).check_reply()
    assert sum(chunk.end_position - chunk.position for chunk in chunks if chunk.task == 15) == 19


def test_lost_chunk_is_sent_again_while_the_earlier_layers_still_report(tiny_model, monkeypatch):
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    reports, times = record_messages(monkeypatch, PrefillProgress), []

    def drop_first_attempt(_network, _destination, message):
        is_chosen = isinstance(message, PrefillChunk) and (message.position, message.task) == (20, 9)
        if is_chosen:
            times.append(cluster.now)
        return not is_chosen or len(times) > 1

    filter_messages(monkeypatch, drop_first_attempt)
    stream = open_stream(cluster, create_token_ids(401), 1)
    cluster.wait_until(lambda: len(times) == 2, 10)
    assert times[1] - times[0] < REPORT_INTERVAL_S + SILENCE_TIMEOUT_S + 0.3
    assert max(report.position for report in reports) < 300
    stream.check_reply()


def test_chunk_that_a_lost_stop_was_relaying_is_sent_again_before_the_silence(tiny_model, monkeypatch):
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, BANDS)
    times = []

    def drop_first_attempt(_network, _destination, message):
        is_chosen = isinstance(message, PrefillChunk) and (message.position, message.task) == (20, 3)
        if is_chosen:
            times.append(cluster.now)
        return not is_chosen or len(times) > 1

    filter_messages(monkeypatch, drop_first_attempt)
    stream = open_stream(cluster, create_token_ids(121), 1)
    cluster.wait_until(lambda: times, 10)
    lose_stops(cluster, pipelines, [9])
    stream.check_reply()
    assert times[1] - times[0] < SILENCE_TIMEOUT_S / 2


def test_lost_frames_delay_no_prompt(tiny_model, monkeypatch):
    """About 10 frames of its chunks are lost."""
    cluster, _ = start_pipeline(
        tiny_model, monkeypatch, (*SLICED_BANDS, "links.frame_loss_probability=0.005")
    )
    times = []

    def record_time(_network, _destination, message):
        if isinstance(message, PrefillChunk) and message.task == 11:
            times.append(cluster.now)
        return True

    filter_messages(monkeypatch, record_time)
    open_stream(cluster, create_token_ids(99), 1).check_reply()
    assert max(b - a for a, b in itertools.pairwise(times[20:])) < 0.03


@pytest.mark.parametrize("position", [0, 90], ids=["first_chunk", "last_chunks"])
def test_short_prompt_overtakes_the_large_chunks_of_a_long_one(stand_in, monkeypatch, position):
    """Behind one of them, its 64 stops would take 0.9 s longer."""
    cluster, _ = start_pipeline(stand_in, monkeypatch, (*BANDS, "constellation.plane_count=17"))
    chunks = record_messages(monkeypatch, PrefillChunk)

    def measure_short_prompt(seed):
        start_time, stream = cluster.now, open_stream(cluster, create_token_ids(21, seed), 1)
        stream.check_reply()
        return stream.times[0] - start_time

    long = open_stream(cluster, create_token_ids(101), 1)
    cluster.wait_until(lambda: chunks and max(chunk.position for chunk in chunks[-64:]) >= position, 5)
    duration_s = measure_short_prompt(1)
    long.check_reply()
    assert duration_s < measure_short_prompt(2) + 0.3


def test_entrance_orders_prompts_by_tier_and_length_and_starves_none(tiny_model, monkeypatch):
    """The flex prompt waits for 11 s, which exceeds the progress timeout."""
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    chains = record_messages(monkeypatch, WorkerChain)
    long = open_stream(cluster, create_token_ids(800), 1)
    flex = open_stream(cluster, create_token_ids(60, 1), 1, service_tier="flex")
    cluster.run_for(2)
    short, start_time = open_stream(cluster, create_token_ids(30, 2), 1), cluster.now
    for stream in (short, long, flex):
        stream.check_reply()
    assert short.times[0] < start_time + 1.5 and start_time + 9 < long.times[0] < flex.times[0]
    assert count_jobs(chains) == 3


def test_keys_share_a_pipeline_equally(tiny_model, monkeypatch):
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    others = [open_stream(cluster, create_token_ids(150, seed), 1, scope="many") for seed in range(1, 7)]
    cluster.run_for(1)
    stream = open_stream(cluster, create_token_ids(300), 1, scope="one")
    stream.check_reply()
    assert sum(bool(other.tokens) for other in others) in (1, 2, 3)


def test_moved_stops_get_their_plan_together(tiny_model, monkeypatch):
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    chains = record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(200), 1)
    cluster.wait_until(lambda: chains, 5)
    pipelines.append(draw_workers(cluster, 2, Random(1)))
    stream.check_reply()
    changes = [chain for chain in chains if chain.request.request_number == 2]
    assert len(changes) == len({*pipelines[0], *pipelines[1]})
    assert not any(chain.next_workers for chain in changes)


def lose_stops(cluster, pipelines, tasks):
    """Kill the satellites of tasks, and give their stops to unused ones of the same ring."""
    workers = pipelines[-1]
    for task in tasks:
        lost = pipelines[-1][task]
        spare = find_unused_satellite(cluster, lost, {*workers, *itertools.chain(*pipelines)})
        workers = tuple(spare if key == lost else key for key in workers)
        isolate_worker(cluster, lost)
    cluster.run_for(0.5)
    pipelines.append(workers)


def test_lost_stop_repeats_no_chunk_for_a_later_layer_that_is_already_rebuilt(tiny_model, monkeypatch):
    ignore_lane_rows(monkeypatch)
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, BANDS)
    chains, stream = record_messages(monkeypatch, WorkerChain), open_stream(cluster, create_token_ids(801), 1)
    cluster.run_for(2)
    lose_stops(cluster, pipelines, [9])
    cluster.run_for(6)
    lose_stops(cluster, pipelines, [4])
    chunks = record_messages(monkeypatch, PrefillChunk)
    stream.check_reply()
    assert count_jobs(chains) == 1 and len(list_plans(chains)[-1].losses) == 2
    assert min(chunk.position for chunk in chunks) > 300


def test_entrance_does_not_pace_the_chunks_that_only_rebuild_rows(tiny_model, monkeypatch):
    """At one stop per layer, their rows take a third of the stop time."""
    ignore_lane_rows(monkeypatch)
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, BANDS, depth=1)
    chains, stream = record_messages(monkeypatch, WorkerChain), open_stream(cluster, create_token_ids(401), 1)
    cluster.run_for(8)
    lose_stops(cluster, pipelines, [0])
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster.wait_until(lambda: any(chunk.position > 300 for chunk in chunks), 5.5)
    stream.check_reply()
    assert count_jobs(chains) == 1


def start_with_one_stop_for_layer_2(checkpoint, monkeypatch, token_count, *settings):
    """Return (cluster, stream, chains). No other satellite then has the layer's rows in its kept chunks."""
    cluster, chains = (
        start_mesh(checkpoint, None, *BANDS, *settings),
        record_messages(monkeypatch, WorkerChain),
    )
    override_workers(monkeypatch, lambda _, item: move_layer(item.workers, 2, list_owners(item.workers)[2]))
    return cluster, open_stream(cluster, create_token_ids(token_count), 1), chains


@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_lost_stop_of_a_whole_layer_only_makes_the_rows_of_finished_positions(
    tiny_model, monkeypatch, copies_lane_rows
):
    """The whole layer would take over 9 s for them."""
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    reports = record_messages(monkeypatch, PrefillProgress)
    cluster, stream, chains = start_with_one_stop_for_layer_2(
        tiny_model, monkeypatch, 121, "board.gflops=1.8"
    )
    cluster.wait_until(lambda: any(report.row_count > 90 for report in reports), 30)
    isolate_worker(cluster, get_owner(chains, 2))
    earlier_nodes = cluster.get_status()["nodes"]
    stream.check_reply()
    owner = get_owner(chains, 2)
    busy_s = cluster.get_status()["nodes"][owner]["busy_s"] - earlier_nodes[owner]["busy_s"]
    assert (0 if copies_lane_rows else 120 * 0.036) < busy_s < 9
    assert count_jobs(chains) == 1


def test_late_last_report_of_a_dropped_stop_does_not_end_its_layers_rebuild(tiny_model, monkeypatch):
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster, stream, chains = start_with_one_stop_for_layer_2(tiny_model, monkeypatch, 101)
    cluster.wait_until(lambda: any((chunk.end_position, chunk.task) == (100, 8) for chunk in chunks), 30)
    delay_messages(monkeypatch, cluster, PrefillProgress, 0.6)
    report_worker_as_cut_off(cluster, get_owner(chains, 2))
    stream.check_reply()
    assert count_jobs(chains) == 1 and any(2 in plan.lost_layers for plan in list_plans(chains))
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("copy_s", [0, 0.5])
@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_lost_earlier_owner_of_a_split_layer_costs_no_finished_position(
    tiny_model, monkeypatch, copy_s, copies_lane_rows
):
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    cluster, pipelines = start_pipeline(tiny_model, monkeypatch, BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream, workers = open_stream(cluster, create_token_ids(281), 1), pipelines[0]
    cluster.wait_until(lambda: any(report.row_count > 120 for report in reports), 30)
    successor = find_unused_satellite(cluster, workers[9], workers)
    pipelines.append((*workers[:9], successor, successor, *workers[11:]))
    cluster.wait_until(lambda: get_owner(chains, 2) == successor, 2)
    cluster.run_for(copy_s)
    isolate_worker(cluster, workers[9])
    stream.check_reply()
    plan = list_plans(chains)[-1]
    assert plan.losses and count_jobs(chains) == 1
    assert plan.chunk_size * cluster.get_node(successor).get_status()["prefill_pass_total"] <= 280 - 120
