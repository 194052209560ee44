"""The simulator's check passes a pipeline's stops, and catches faults that are planted in them."""

from math import inf

import pytest

from orbitmesh.emulation.board import Board
from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.model.steps import get_quarter_block_id
from orbitmesh.placement.bands.pipeline_shape import OUTPUT_TASK
from orbitmesh.protocol.chunk_format import encode_chunk
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.runtime.simulator.piece_check import PhysicsViolationError
from orbitmesh.runtime.simulator.stop_check import MAX_INTERVAL_COUNT, FreeTime
from orbitmesh.satellite.bands.prefill import stop_compute
from orbitmesh.satellite.bands.prefill.stop_compute import StopComputer
from orbitmesh.satellite.bands.prefill.stop_lender import StopLender
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, MEMORY_BOUND_BOARD, SLICED_BANDS, start_mesh
from tests.support.pipelines import move_layer, override_workers, start_pipeline

SCORED = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)


def run_prompt(checkpoint, monkeypatch, settings=SLICED_BANDS, depth=2, **options):
    cluster, _ = start_pipeline(checkpoint, monkeypatch, settings, depth)
    open_stream(cluster, create_token_ids(11), 1, **options).check_reply()
    return cluster


@pytest.mark.parametrize("depth", [1, 2, 4])
@pytest.mark.parametrize("board", [(), MEMORY_BOUND_BOARD], ids=["compute", "memory"])
def test_every_operation_of_a_scored_prompt_is_checked(tiny_model, monkeypatch, board, depth):
    cluster = run_prompt(tiny_model, monkeypatch, (*SLICED_BANDS, *board), depth, sampling=SCORED)
    operation_count = cluster.sum_statuses("prefill_pass_total", cluster.nodes.satellites)
    assert sum(check.chunk_count for check in cluster.stop_checks.values()) == operation_count > 0


@pytest.mark.parametrize(
    "name", ["rows_work", "query_work", "core_work", "output_work", "router_work", "expert_work"]
)
def test_term_that_is_a_tenth_too_small_is_caught(tiny_model, monkeypatch, name):
    """For the core and the router, that is under 1 µs."""
    create_record = stop_compute._create_worker_record

    def create_faulty_record(context):
        record = create_record(context)
        record[name] *= 0.9
        return record

    monkeypatch.setattr(stop_compute, "_create_worker_record", create_faulty_record)
    with pytest.raises(PhysicsViolationError, match="ms too early"):
        run_prompt(tiny_model, monkeypatch)


@pytest.mark.parametrize(("end_task", "options"), [(14, {}), (16, {"sampling": SCORED})])
def test_short_charge_of_the_last_stop_is_caught(tiny_model, monkeypatch, end_task, options):
    compute_stop = StopComputer.compute_stop

    def shorten_last_stop(computer, *arguments):
        result = compute_stop(computer, *arguments)
        result.duration_s -= 2e-5 * (result.output.task == end_task)
        return result

    monkeypatch.setattr(StopComputer, "compute_stop", shorten_last_stop)
    with pytest.raises(PhysicsViolationError, match=r"0\.0200 ms too early"):
        run_prompt(tiny_model, monkeypatch, **options)


def test_two_operations_at_once_are_caught(tiny_model, monkeypatch):
    def run_at_once(board, work, _priority, callback, *arguments):
        return board._clock.add_timer(
            board._clock.time + board._costs.get_duration(work), callback, arguments
        )

    def share_board(_prefill, placement):
        return move_layer(move_layer(placement.workers, 0, placement.workers[0]), 1, placement.workers[0])

    monkeypatch.setattr(Board, "run_operation", run_at_once)
    monkeypatch.setattr("orbitmesh.satellite.bands.prefill.entrance.get_pacing_delay", lambda time, _: -time)
    cluster = start_mesh(tiny_model, None, *BANDS)
    override_workers(monkeypatch, share_board)
    with pytest.raises(PhysicsViolationError, match="too early"):
        open_stream(cluster, create_token_ids(11), 1).check_reply()


def test_operation_during_a_decode_pass_is_caught(tiny_model, monkeypatch):
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    environment = cluster._environments[workers[5]]
    environment.hold_board()
    environment._board.release()
    with pytest.raises(PhysicsViolationError, match="before task 7 is complete inf ms too early"):
        open_stream(cluster, create_token_ids(11), 1).check_reply()


def test_rows_that_travel_without_a_charge_are_caught(tiny_model, monkeypatch):
    get_extra_bytes = PrefillChunk.get_extra_bytes

    def omit_rows(chunk, costs):
        return get_extra_bytes(chunk, costs) - bool(chunk.rows) * costs.kv_row_bytes

    monkeypatch.setattr(PrefillChunk, "get_extra_bytes", omit_rows)
    with pytest.raises(PhysicsViolationError, match="input of 8192 bytes instead of 24576"):
        run_prompt(tiny_model, monkeypatch)


def test_head_outputs_that_travel_without_a_charge_are_caught(tiny_model, monkeypatch):
    get_extra_bytes = PrefillChunk.get_extra_bytes

    def omit_head_outputs(chunk, costs):
        return get_extra_bytes(chunk, costs) - (chunk.task == OUTPUT_TASK) * costs.state_bytes

    monkeypatch.setattr(PrefillChunk, "get_extra_bytes", omit_head_outputs)
    monkeypatch.setattr(StopLender, "_list_lendable_stops", lambda _: [])
    with pytest.raises(PhysicsViolationError, match="input of 8192 bytes instead of 16384"):
        run_prompt(tiny_model, monkeypatch, depth=4)


def test_quarter_that_the_satellite_lacks_is_caught(tiny_model, monkeypatch):
    follow_blocks = StopComputer._follow_blocks

    def claim_all_blocks(computer):
        follow_blocks(computer)
        for layer in range(len(computer._block_masks)):
            computer._block_masks[layer] = -1

    monkeypatch.setattr(StopComputer, "_follow_blocks", claim_all_blocks)
    with pytest.raises(PhysicsViolationError, match=r"quarter-\d, which the satellite does not hold"):
        run_prompt(tiny_model, monkeypatch)


@pytest.mark.parametrize("is_held_first", [False, True])
def test_quarters_of_either_attention_worker_may_be_the_input(tiny_model, monkeypatch, is_held_first):
    """Both have computed the chunk, and the satellite holds only the quarters that one of them left."""
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, SLICED_BANDS)
    check, inventory = cluster.stop_checks[workers[7]], cluster.get_node(workers[7]).inventory
    holds_first_half = inventory.get_block(get_quarter_block_id(1, 0)) is not None
    for first in (0, 2) if holds_first_half == is_held_first else (2, 0):
        check.record_payload(encode_chunk(PrefillChunk(1, 0, 0, 1, 7, 0.0, first, first + 2, 0, bytes(1024))))
    cluster.run_for(0.1)
    cluster.call_node(workers[7], check._check_message, workers[9], PrefillChunk(1, 0, 0, 1, 8))
    assert check.chunk_count == 1


def finish_chunk_on_arrival(cluster, satellite, unstarted_end_position, is_used=False):
    """Position 2 arrives before task 1 and leaves at once, 0.1 s after a range of unstarted chunks."""
    check = cluster.stop_checks[satellite]
    check.record_payload(encode_chunk(PrefillChunk(1, 0, 0, unstarted_end_position)))
    cluster.run_for(0.1)
    if is_used:
        cluster.call_node(satellite, check._check_result, PrefillChunk(1, 0, 2, 3, 1))
    chunk = PrefillChunk(1, 0, 2, 3, 1, states=bytes(2**15))
    cluster.call_node(satellite, check.record_payload, encode_chunk(chunk))
    cluster.call_node(satellite, check._check_result, PrefillChunk(1, 0, 2, 3, 3, 0.0, 0, 4))
    return check


def test_unstarted_chunk_may_be_the_input_when_an_earlier_workers_result_arrives(tiny_model, monkeypatch):
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, BANDS)
    assert finish_chunk_on_arrival(cluster, workers[1], unstarted_end_position=3).chunk_count == 1


@pytest.mark.parametrize(("end_position", "is_used"), [(2, False), (3, True)], ids=["other", "used"])
def test_other_or_used_unstarted_chunk_allows_no_earlier_start(
    tiny_model, monkeypatch, end_position, is_used
):
    cluster, (workers,) = start_pipeline(tiny_model, monkeypatch, BANDS)
    with pytest.raises(PhysicsViolationError, match=r"before task 3 is complete .* ms too early"):
        finish_chunk_on_arrival(cluster, workers[1], end_position, is_used)


def test_preempted_work_uses_the_free_time_around_later_work():
    board = FreeTime(0.0)
    assert board.spend_time(1.0, 1.0) == 2.0
    board.suspend(3.0)
    board.resume(4.0)
    assert board.spend_time(0.5, 2.0) == 4.5
    assert board.spend_time(0.0, 1.0) == 5.0
    board.suspend(6.0)
    assert board.spend_time(5.5, 1.0) == inf


def test_old_free_time_is_merged_and_not_lost():
    board, count = FreeTime(0.0), 2 * MAX_INTERVAL_COUNT
    board.suspend(0.0)
    for index in range(count):
        board.resume(2.0 * index + 1)
        board.suspend(2.0 * index + 2)
    assert len(board._intervals) <= MAX_INTERVAL_COUNT
    assert board.spend_time(0.0, count) == 2.0 * count
