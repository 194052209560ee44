"""One prompt on a pipeline of two stops per layer, whose stops move as it runs."""

from random import Random

import pytest

from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.placement.bands.pipeline_shape import StopTime
from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.satellite.bands.prefill.progress import REPORT_INTERVAL_S
from orbitmesh.station.bands.prefill.job import SILENCE_TIMEOUT_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, SLICED_BANDS
from tests.support.pipelines import count_jobs, draw_workers, list_plans, start_pipeline


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("settings", [BANDS, SLICED_BANDS], ids=["whole", "sliced"])
def test_prompt_advances_by_one_chunk_per_stop_time(tiny_model, monkeypatch, settings, depth):
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, settings, depth)
    times = []

    def record_time(_network, destination, message):
        if isinstance(message, PrefillChunk) and message.task == 3 * 3 - (workers[8] == workers[9]):
            times.append(cluster.now)
        return True

    filter_messages(monkeypatch, record_time)
    open_stream(cluster, create_token_ids(81), 2).check_reply()
    interval_s = (times[-1] - times[0]) / (len(times) - 1)
    assert interval_s * len(times) == pytest.approx(80 * 0.028 / depth, rel=0.03)
    assert interval_s == pytest.approx(StopTime(cluster.context.costs, workers).get_interval(40, 1), rel=0.02)


@pytest.mark.parametrize("depths", [(2,), (1, 2)])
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
    assert cluster.sum_statuses("prefill_pass_total", cluster.nodes.satellites) <= 200 * 8 * 1.05
    ranges = [chunk for chunk in chunks if chunk.task == 0]
    assert len(ranges) < len(pipelines) and all(chunk.end_position == 400 for chunk in ranges)


@pytest.mark.parametrize("depth", [1, 2])
def test_prompt_log_probabilities_need_the_last_layers_quarters(tiny_model, monkeypatch, depth):
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS, depth)
    chunks = record_messages(monkeypatch, PrefillChunk)
    sampling = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)
    open_stream(cluster, create_token_ids(20), 2, sampling=sampling).check_reply()
    assert sum(chunk.end_position - chunk.position for chunk in chunks if chunk.task == 11) == 19


def test_lost_chunk_is_sent_again_while_the_earlier_layers_still_report(tiny_model, monkeypatch):
    cluster, _ = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    reports, times = record_messages(monkeypatch, PrefillProgress), []

    def drop_first_attempt(_network, _destination, message):
        is_chosen = isinstance(message, PrefillChunk) and (message.position, message.task) == (20, 7)
        if is_chosen:
            times.append(cluster.now)
        return not is_chosen or len(times) > 1

    filter_messages(monkeypatch, drop_first_attempt)
    stream = open_stream(cluster, create_token_ids(401), 1)
    cluster.wait_until(lambda: len(times) == 2, 10)
    assert times[1] - times[0] < REPORT_INTERVAL_S + SILENCE_TIMEOUT_S + 0.3
    assert max(report.position for report in reports) < 300
    stream.check_reply()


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
