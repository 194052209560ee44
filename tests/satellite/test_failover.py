"""Streams survive the loss of a stage's members and of expert hosts."""

import msgspec
import pytest

from orbitmesh.protocol.lane_messages import Handoff, OpenRun, Partial
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, start_mesh

MAX_FAILOVER_GAP_S = 2.0
MEMBERS = [0, 8, 1, 9]


def count_prefill_passes(handoffs: list[Handoff]) -> int:
    return sum(handoff.header.is_prefill for handoff in handoffs)


def start_decoding(cluster, prompt_length: int, max_tokens: int, stream_count: int = 1) -> list:
    streams = [
        open_stream(cluster, create_token_ids(prompt_length, seed), max_tokens, seed)
        for seed in range(stream_count)
    ]
    for stream in streams:
        stream.wait_for_tokens(5)
    return streams


@pytest.mark.parametrize("decode_mode", ["sharded", "alternate", "primary"])
@pytest.mark.parametrize(("action", "member"), [("kill", 0), ("pause", 8), ("isolate", 1), ("wipe", 9)])
def test_loss_of_one_member_recomputes_no_prompt(tiny_model, monkeypatch, decode_mode, action, member):
    cluster = start_mesh(tiny_model, (create_lane(decode_mode=decode_mode),))
    streams = start_decoding(cluster, 30, 40)
    handoffs = record_messages(monkeypatch, Handoff)
    cluster.inject(action, [member])
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < MAX_FAILOVER_GAP_S
        assert member not in stream.get_satellites()
    assert count_prefill_passes(handoffs) == 0


def test_loss_of_one_member_resumes_all_affected_streams(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None)
    streams = [open_stream(cluster, create_token_ids(20, seed), 80, seed % 3) for seed in range(18)]
    for stream in streams:
        stream.wait_for_tokens(3)
    statuses = cluster.get_statuses(cluster.nodes.satellites)
    busiest = max(statuses, key=lambda satellite: statuses[satellite]["run_count"])
    assert statuses[busiest]["run_count"] > 1
    handoffs = record_messages(monkeypatch, Handoff)
    cluster.inject("kill", [busiest])
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < MAX_FAILOVER_GAP_S
    assert count_prefill_passes(handoffs) == 0


@pytest.mark.parametrize("decode_mode", ["sharded", "alternate"])
def test_redundancy_returns_at_a_context_of_1500(tiny_model, monkeypatch, decode_mode):
    cluster = start_mesh(tiny_model, (create_lane(decode_mode=decode_mode, chunk_size=32),))
    (stream,) = start_decoding(cluster, 1500, 250)
    handoffs = record_messages(monkeypatch, Handoff)
    cluster.inject("kill", [0], 1)
    cluster.run_for(1)
    cluster.wait_until(lambda: 0 in stream.get_satellites(), 10)
    assert cluster.sum_statuses("copied_row_count", [0]) >= 2 * 1500
    cluster.inject("kill", [8])
    stream.check_reply()
    assert stream.get_max_gap() < MAX_FAILOVER_GAP_S
    assert 0 in stream.get_satellites() and 8 not in stream.get_satellites()
    assert count_prefill_passes(handoffs) == 0


def test_only_an_absent_member_is_asked_to_copy_rows(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))
    (stream,) = start_decoding(cluster, 30, 80)
    destinations = set()

    def record_destination(_network, destination, message):
        if isinstance(message, OpenRun):
            destinations.add(destination)
        return True

    filter_messages(monkeypatch, record_destination)
    cluster.inject("kill", [9], 2)
    stream.check_reply()
    assert destinations == {9}
    assert stream.get_satellites() == set(MEMBERS)


@pytest.mark.parametrize("members", [[0], [0, 9]])
def test_standby_member_is_repaired_and_then_counts_as_present(tiny_model, members):
    cluster = start_mesh(tiny_model, (create_lane(decode_mode="alternate"),))
    streams = [open_stream(cluster, create_token_ids(4, seed), 300) for seed in range(2)]
    streams[0].wait_for_tokens(3)
    for member in members:
        cluster.inject("kill", [member], 1)
    cluster.run_for(15)
    with pytest.MonkeyPatch.context() as patch:
        requests = record_messages(patch, OpenRun)
        cluster.run_for(3)
    assert requests == []
    cluster.inject("kill", [8])
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < MAX_FAILOVER_GAP_S


def test_loss_of_both_members_rebuilds_a_short_context_on_another_lane(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)))
    (stream,) = start_decoding(cluster, 30, 30)
    satellites = stream.get_satellites()
    cluster.inject("kill", [min(satellites), min(satellites) + 8])
    stream.check_reply()
    assert satellites.isdisjoint(stream.get_satellites())
    assert stream.get_max_gap() < 10


@pytest.mark.parametrize(
    ("lane_count", "prompt_length", "code"), [(1, 30, "generation_stalled"), (2, 1500, "context_lost")]
)
def test_loss_of_both_members_is_an_error_and_a_resume_works(tiny_model, lane_count, prompt_length, code):
    plan = tuple(create_lane(lane, chunk_size=32) for lane in range(lane_count))
    cluster = start_mesh(tiny_model, plan, "board.gflops=20")
    (stream,) = start_decoding(cluster, prompt_length, 20)
    member = min(stream.get_satellites())
    cluster.inject("kill", [member, member + 8], 12)
    stream.wait_for_end()
    assert stream.error.code == code
    assert stream.end_time - stream.times[-1] < 10
    cluster.run_for(12)
    resume_time, resumed = cluster.now, stream.resume_until_token(max_refusal_count=prompt_length // 750)
    assert cluster.now - resume_time < 20  # One prefill of 1,500 tokens takes 19 s, so none is repeated.
    resumed.check_reply()


@pytest.mark.parametrize("decode_mode", ["sharded", "alternate"])
def test_loss_of_an_expert_host_uses_the_other_replica(tiny_model, decode_mode):
    plan = msgspec.structs.replace(create_lane(decode_mode=decode_mode), expert_hosts=(((16, 17),) * 8,) * 4)
    cluster = start_mesh(tiny_model, (plan,))
    (stream,) = start_decoding(cluster, 10, 30)
    assert 16 in stream.get_satellites()
    cluster.inject("kill", [16])
    stream.check_reply()
    assert stream.get_max_gap() < MAX_FAILOVER_GAP_S
    assert 17 in stream.get_satellites()


def test_share_of_another_epoch_is_not_joined(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))

    def change_epoch(network, destination, message) -> bool:
        if not (isinstance(message, Partial) and destination == 8 and message.position == 12):
            return True
        value = bytes(len(message.value))
        send(network, destination, msgspec.structs.replace(message, epoch=message.epoch + 1, value=value))
        return False

    send = filter_messages(monkeypatch, change_epoch)
    open_stream(cluster, create_token_ids(10), 10).check_reply()
    assert cluster.sum_statuses("solo_pass_total", MEMBERS) > 0


def test_queueing_is_not_mistaken_for_a_lost_share(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.gflops=0.4")
    open_stream(cluster, create_token_ids(2), 8).check_reply()
    assert cluster.sum_statuses("solo_pass_total", MEMBERS) == 0
