"""A stream's rows and its first pass follow its prompt's last chunk, without a request from the station."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import GroupHandoff, Lane
from orbitmesh.protocol.holder_messages import HoldRows, RowsHeld, WorkerChain
from orbitmesh.protocol.kv_messages import RowsRefusal, RowsReply, RowsRequest
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.satellite.bands.decode.pass_output import PassOutput
from orbitmesh.satellite.bands.decode.pass_queue import PassQueue
from orbitmesh.station.bands.generation.generation import BandGeneration
from tests.support.mesh_client import (
    create_token_ids,
    delay_messages,
    filter_messages,
    open_stream,
    record_messages,
)
from tests.support.mesh_cluster import BANDS, PAIR_PRICE, start_mesh
from tests.support.pipelines import list_plans, move_layer, override_workers

ROW_COUNT = 20
LAST_LAYER = 31


def open_short_stream(cluster, token_count):
    return open_stream(cluster, create_token_ids(ROW_COUNT + 1), token_count, return_trace=False)


def test_first_token_needs_no_report_of_the_last_rows(stand_in, monkeypatch):
    cluster = start_mesh(stand_in, None, *BANDS)

    def drop_final_reports(_network, _destination, message):
        return not (isinstance(message, PrefillProgress | RowsHeld) and message.row_count == ROW_COUNT)

    filter_messages(monkeypatch, drop_final_reports)
    open_short_stream(cluster, 4).check_reply()
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_one_holder_per_ring_asks_the_owners_once_even_before_their_plan(stand_in, monkeypatch):
    cluster = start_mesh(stand_in, None, *BANDS)
    delay_messages(monkeypatch, cluster, WorkerChain, 0.03)
    holds, refusals = record_messages(monkeypatch, HoldRows), record_messages(monkeypatch, RowsRefusal)
    open_stream(cluster, create_token_ids(3), 1).check_reply()
    assert {hold.request_number for hold in holds} == {1} and not refusals
    sources = {hold.source.holders[hold.layers[0]] for hold in holds}
    assert sum(len(holders) == 1 for holders in sources) == 2 < len(sources)


def test_waiting_request_follows_a_layer_to_its_new_owner(stand_in, monkeypatch):
    cluster = start_mesh(stand_in, None, *BANDS)
    chains, requests = record_messages(monkeypatch, WorkerChain), record_messages(monkeypatch, RowsRequest)
    holds, stream = record_messages(monkeypatch, HoldRows), open_short_stream(cluster, 1)
    cluster.wait_until(lambda: any(item.ranges[-1].layer >= 20 for item in requests), 10)
    workers = list_plans(chains)[-1].workers
    unused = max(key for key in cluster.nodes.satellites if key % 2 and key not in workers)
    override_workers(monkeypatch, lambda *_: move_layer(workers, LAST_LAYER, unused))
    stream.check_reply()
    assert any(request.earlier_senders for request in requests)
    assert {hold.request_number for hold in holds} == {1}


def test_pass_on_a_lane_that_its_stream_has_left_is_canceled(stand_in, monkeypatch):
    """Otherwise it makes the first token there, and the second pass finds no rows of it on the new lane."""
    cluster = start_mesh(stand_in, None, *BANDS)
    handoffs, stream = record_messages(monkeypatch, GroupHandoff), open_short_stream(cluster, 4)
    cluster.wait_until(lambda: handoffs, 10)
    advance_phase, offset = BandGeneration._advance_phase, 2 if handoffs[0].route.lane.band == 0 else -2

    def shift_ids(groups):
        return tuple(tuple(key + offset for key in group) for group in groups)

    def advance_in_next_band(generation):
        placement, lane = generation._placement, generation._placement.lane
        if lane.lane_id >= 0:
            lane = Lane(-1, lane.band + offset // 2, shift_ids(lane.groups), ((), ()), lane.delay_indexes)
            generation._placement = replace(placement, lane=lane, holders=shift_ids(placement.holders))
        advance_phase(generation)

    monkeypatch.setattr(BandGeneration, "_advance_phase", advance_in_next_band)
    stream.check_reply()
    assert {item.route.lane.lane_id for item in handoffs if item.step == 2 * LAST_LAYER + 3} == {-1}
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_pass_that_waits_for_rows_delays_no_other_stream_and_ends_in_phase(stand_in, monkeypatch):
    """One member gets no rows for 1.5 s, so the other waits for its share."""
    cluster = start_mesh(stand_in, None, *BANDS)
    handoffs = record_messages(monkeypatch, GroupHandoff)
    first = open_stream(cluster, create_token_ids(5, 1), 16, return_trace=False)
    first.wait_for_tokens(3)
    normal_gap_s, lane, start_time = first.get_max_gap(), handoffs[0].route.lane, cluster.now

    def drop_rows(_network, destination, message):
        is_dropped = isinstance(message, RowsReply) and destination == lane.groups[0][1]
        return not (is_dropped and cluster.now < start_time + 1.5)

    filter_messages(monkeypatch, drop_rows)
    second = open_short_stream(cluster, 4)
    for stream in (second, first):
        stream.check_reply()
    trailing = [item for item in handoffs if item.position == ROW_COUNT and item.is_trailing]
    assert trailing[0].route.lane.lane_id == lane.lane_id and trailing[0].priority < start_time + 1
    assert second.times[-1] < first.times[-1]
    gaps = [later - earlier for stream in (first, second) for earlier, later in pairwise(stream.times)]
    assert max(gaps) < 1.15 * normal_gap_s, (normal_gap_s, gaps)


@pytest.mark.parametrize("loss_duration_s", [0, 2.5])
def test_priority_pass_waits_for_no_stage_of_another_stream(stand_in, monkeypatch, loss_duration_s):
    """For loss_duration_s, a member of the last ring gets no rows, which must not stop the other stream."""
    cluster = start_mesh(stand_in, None, *BANDS, f"service.spare_price={PAIR_PRICE}")
    handoffs, waits_s = record_messages(monkeypatch, GroupHandoff), []
    decoding = open_stream(cluster, create_token_ids(5, 1), 24, return_trace=False)
    decoding.wait_for_tokens(3)
    normal_gap_s, lane, end_time = (
        decoding.get_max_gap(),
        handoffs[0].route.lane,
        cluster.now + loss_duration_s,
    )

    def drop_rows(_network, destination, message):
        is_dropped = isinstance(message, RowsReply) and destination == lane.groups[1][1]
        return not (is_dropped and cluster.now < end_time)

    filter_messages(monkeypatch, drop_rows)
    for index in range(3):
        decoding.wait_for_tokens(len(decoding.tokens) + 1)
        cluster.run_for(index * normal_gap_s / 3)
        stream = open_stream(cluster, create_token_ids(9, index + 2), 2, service_tier="priority")
        stream.check_reply()
        waits_s.append(stream.times[0] - stream.open_time)
    decoding.check_reply()
    assert {item.route.lane.lane_id for item in handoffs} == {lane.lane_id}
    assert loss_duration_s or max(waits_s) - min(waits_s) < normal_gap_s / 5, waits_s
    assert decoding.get_max_gap() < 2.5 * normal_gap_s
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_other_stream_preempts_no_head_of_a_trailing_pass(tiny_model, monkeypatch):
    """The first ring would wait for that candidate until its timeout, and so delay both streams."""
    cluster = start_mesh(tiny_model, None, *BANDS, f"service.spare_price={PAIR_PRICE}")
    decoding, timeouts, held = open_stream(cluster, create_token_ids(3), 30), [], []
    decoding.wait_for_tokens(2)
    trailing_ids, head_times, compute_candidate = set(), [], PassOutput.compute_candidate

    def release_stage_during_head(network, destination, message):
        if not isinstance(message, GroupHandoff) or head_times:
            return True
        is_head = destination in message.route.lane.groups[0]
        if message.is_trailing:
            trailing_ids.add(message.run_id)
        elif message.run_id in trailing_ids and is_head:
            head_times.append(cluster.now)
            for arguments in held:
                cluster.call_at(cluster.now, cluster.call_node, arguments[0]._node_id, send, *arguments)
        elif trailing_ids and not is_head:
            held.append((network, destination, message))
            return False
        return True

    send = filter_messages(monkeypatch, release_stage_during_head)
    monkeypatch.setattr(
        PassOutput,
        "compute_candidate",
        lambda *arguments: timeouts.append(1) or compute_candidate(*arguments),
    )
    # As if each stage's last rows arrived just after the start of its turn.
    monkeypatch.setattr(PassQueue, "_promote_trailing_pass", lambda *_: None)
    open_stream(cluster, create_token_ids(3, 1), 1).check_reply()
    decoding.check_reply()
    assert held and not timeouts
