"""Batches of decode passes, and their deferral for prefill, on a memory-bound board."""

from types import SimpleNamespace

import numpy as np
import pytest

from orbitmesh.placement.plan import Stage
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.satellite.lanes.compute import StepComputer
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import MEMORY_BOUND_BOARD, create_lane, start_mesh

SLOW_MEMORY_BOARD = ("board.gflops=20", "board.memory_bandwidth_gb_s=1")
LANE = create_lane(decode_mode="alternate", boundaries=(0, 3, 5, 7, 9, 10), chunk_size=32)


def start_decoding(cluster, stream_count: int, max_tokens: int) -> list:
    streams = []
    for seed in range(stream_count):
        streams.append(open_stream(cluster, create_token_ids(1, seed), max_tokens))
        streams[-1].wait_for_tokens(1)
    return streams


@pytest.mark.parametrize("stream_count", [2, 12])
def test_batch_reads_each_weight_once_and_adds_flops_and_kv_reads(tiny_model, stream_count):
    context = start_mesh(tiny_model, (LANE,), *MEMORY_BOUND_BOARD).context
    computer = StepComputer(context, SimpleNamespace(get_block=None))
    run = SimpleNamespace(stage=Stage(7, 10, (0, 8)))
    visits = [SimpleNamespace(run=run, header=SimpleNamespace(position=99))] * stream_count
    h, expert_count, kv_row_count = 4096, 8, 100 * stream_count
    operations = [
        (stream_count * 8 * h * h + 4 * h * kv_row_count, 4 * h * h + 4 * h * kv_row_count),
        (stream_count * 2 * h * expert_count, h * expert_count),
        *((row_count * 6 * h * 1376, 3 * h * 1376) for row_count in (stream_count, stream_count - 1, 1)),
        (stream_count * 2 * h * 32000, h * 32000),
    ]
    expected_s = sum(max(flops / 500e9, byte_count / 25e9) for flops, byte_count in operations)
    chosen_experts = [[[0, 1]]] * (stream_count - 1) + [[[0, 2]]]
    assert computer.compute_batch_duration(visits, chosen_experts) == pytest.approx(expected_s)


def test_member_without_its_partner_batches_passes_with_exact_results(tiny_model):
    cluster = start_mesh(tiny_model, (LANE,), *SLOW_MEMORY_BOARD)
    streams = start_decoding(cluster, 7, 40)
    cluster.inject("kill", [LANE.stages[-1].members[0]])
    for stream in streams:
        stream.check_reply()
    serial_cycle_s = len(streams) * StepTimes(cluster.context.costs).head_s
    assert np.diff(streams[3].times[15:30]).mean() < 0.9 * serial_cycle_s


def test_passes_wait_for_a_prompt_only_within_the_token_budget(tiny_model):
    first_token_delays, gaps = [], []
    for budget_s in (0.1, 0.8):
        cluster = start_mesh(tiny_model, (LANE,), *SLOW_MEMORY_BOARD, f"service.on_time_budget_s={budget_s}")
        streams = start_decoding(cluster, 7, 80)
        cluster.run_for(3)
        first_index = len(streams[0].times)
        prompt_stream = open_stream(cluster, create_token_ids(400), 1)
        prompt_stream.check_reply()
        first_token_delays.append(prompt_stream.times[0] - prompt_stream.open_time)
        gaps.append(np.diff(streams[0].times[first_index:]))
    assert first_token_delays[1] < first_token_delays[0] - 0.3
    assert gaps[0].mean() < gaps[1].mean()
    assert gaps[1].max() < 0.8
