"""Two cross-plane neighbors at the equator of `strip`."""

import pytest

from orbitmesh.protocol.codec import encode_message
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.routing.bulk_state import MAX_QUEUED_PACKETS
from orbitmesh.routing.channel_state import WINDOW_SIZE
from orbitmesh.routing.frames import Packet
from tests.support.fake_mesh import FakeMesh, encode_frame

A, B = 32, 64
MAX_BULK_GAP_BYTES = 1024
"""Not imported from orbitmesh, so that a longer gap before each bulk frame fails the throughput limit."""


@pytest.fixture
def mesh():
    return FakeMesh()


def test_message_takes_one_frame_and_one_delayed_acknowledgement(mesh):
    mesh.send(A, B, 7, row_count=1)
    mesh.run_for(1)
    (_, _, _, _, byte_count), (acknowledgement_time, *_) = mesh.frames
    arrival_time = mesh.plan.get_delay(A, B, 0) + mesh.costs.get_transmission_time(byte_count)
    assert 16_384 + 64 < byte_count < 16_384 + 64 + 50
    assert mesh.deliveries == [(pytest.approx(arrival_time), A, B, 7)]
    assert acknowledgement_time == pytest.approx(arrival_time + 0.015)
    assert mesh.environments[A].fired_timer_count == 0


@pytest.mark.parametrize("seed", range(3))
def test_steady_exchange_fires_no_timer_and_sends_no_standalone_acknowledgement(seed):
    mesh = FakeMesh(seed=seed)
    for index in range(300):
        mesh.send(A, B, index, row_count=1)
        mesh.send(B, A, index, row_count=1)
        mesh.run_for(mesh.random.uniform(0.005, 0.012))
    assert len(mesh.frames) == len(mesh.deliveries) == 600
    assert mesh.environments[A].fired_timer_count == mesh.environments[B].fired_timer_count == 0


@pytest.mark.parametrize("seed", range(3))
def test_loss_duplication_and_reordering_deliver_each_message_once(seed):
    mesh = FakeMesh(seed=seed)
    mesh.loss_probability, mesh.duplicate_probability, mesh.max_jitter_s = 0.1, 0.2, 0.008
    for index in range(500):
        mesh.send(A, B, index)
        mesh.run_for(0.002)
    mesh.run_for(2)
    assert mesh.get_delivered_ids() != list(range(500))
    assert sorted(mesh.get_delivered_ids()) == list(range(500))
    assert mesh.sum_status("retransmitted_frames") > 0
    assert mesh.sum_status("duplicate_frames") > 0


def test_duplicate_filter_covers_its_window_and_accepts_a_new_base(mesh):
    def is_delivered(sequence):
        mesh.deliveries.clear()
        packet = Packet(A, B, encode_message(RowsReply(0, 0, b"")), 0)
        mesh.networks[B].handle_frame(A, encode_frame(sequence, packet))
        return bool(mesh.deliveries)

    assert [is_delivered(number) for number in (5000, 5002, 5001, 5001)] == [True] * 3 + [False]
    assert is_delivered(5000 + WINDOW_SIZE - 1)
    assert [is_delivered(number) for number in (5000, 5003, 17, 17)] == [False, True, True, False]
    assert all(is_delivered(number) for number in range(18, 3 * WINDOW_SIZE))


def test_frames_of_a_restarted_neighbor_are_not_duplicates(mesh):
    for index in range(3):
        mesh.send(A, B, index)
        mesh.run_for(0.1)
        mesh.restart_node(A)
    assert mesh.get_delivered_ids() == [0, 1, 2]


def test_silent_neighbor_is_detected_bypassed_probed_and_restored(mesh):
    mesh.muted_directions = {(A, B), (B, A)}
    mesh.send(A, B)
    mesh.run_for(0.3)
    assert mesh.link_changes == [(pytest.approx(0.21, abs=0.02), A, B, False)]
    assert mesh.networks[A].is_neighbor_silent(B)
    assert mesh.get_delivered_ids() == [0]
    mesh.frames.clear()
    mesh.run_for(2)
    assert [frame[1:3] for frame in mesh.frames] == [(A, B)] * 8
    mesh.muted_directions.clear()
    mesh.run_for(0.27)
    assert mesh.networks[A].is_link_usable(B)
    mesh.frames.clear()
    mesh.run_for(1)
    assert not mesh.frames


def test_outage_does_not_delay_the_detection_of_the_next_one(mesh):
    for _ in range(2):
        mesh.muted_directions = {(A, B), (B, A)}
        mesh.send(A, B)
        mesh.run_for(0.3)
        assert mesh.networks[A].is_neighbor_silent(B)
        mesh.run_for(3)
        mesh.muted_directions.clear()
        mesh.run_for(0.3)
        assert mesh.networks[A].is_link_usable(B)


@pytest.mark.parametrize("lateness_s", [0.0, 0.25])
def test_late_node_waits_longer_before_it_calls_a_neighbor_silent(mesh, lateness_s):
    mesh.environments[A].lateness_s = lateness_s
    mesh.muted_directions = {(B, A)}
    mesh.send(A, B)
    mesh.run_for(0.9)
    assert mesh.networks[A].is_neighbor_silent(B) == (lateness_s == 0)
    assert (mesh.sum_status("retransmitted_frames") == 0) == (lateness_s > 0)
    mesh.run_for(3)
    assert mesh.networks[A].is_neighbor_silent(B)


@pytest.mark.parametrize("lateness_s", [0.0, 0.05])
def test_late_node_retransmits_one_frame_per_timeout(mesh, lateness_s):
    mesh.environments[A].lateness_s = lateness_s
    mesh.muted_directions = {(B, A)}
    for _ in range(20):
        mesh.send(A, B)
        mesh.run_for(0.002)
    mesh.run_for(1)
    assert mesh.networks[A].is_neighbor_silent(B)
    retransmission_count = mesh.networks[A].get_status()["retransmitted_frames"]
    assert retransmission_count == 2 if lateness_s else retransmission_count >= 40


def test_copies_from_false_silence_die_out(mesh):
    """Acknowledgements take longer than any timeout, so every hop both delivers and reroutes."""
    mesh.max_jitter_s = 6.0
    mesh.send(A, A + 12)
    mesh.run_for(100)
    assert 0 < mesh.sum_status("relayed_packets") < 20_000
    mesh.max_jitter_s = 0.0
    mesh.run_for(10)
    mesh.frames.clear()
    mesh.run_for(2)
    assert not mesh.frames


def test_frame_from_a_silent_neighbor_restores_it_within_a_round_trip(mesh):
    mesh.muted_directions = {(A, B)}
    mesh.send(A, B)
    mesh.run_for(0.3)
    assert not mesh.networks[A].is_link_usable(B)
    mesh.muted_directions.clear()
    mesh.send(B, A)
    mesh.run_for(0.01)
    assert mesh.networks[A].is_link_usable(B)


def test_one_way_failure_disables_the_link_without_flapping(mesh):
    mesh.muted_directions = {(A, B)}
    for index in range(100):
        mesh.send(A, B, index)
        mesh.send(B, A, 100 + index)
        mesh.run_for(0.03)
    assert set(mesh.get_delivered_ids()) == set(range(200))
    assert sorted(change[1:] for change in mesh.link_changes) == [(A, B, False), (B, A, False)]


def test_token_frames_wait_for_at_most_one_bulk_frame(mesh):
    for index in range(100):
        mesh.send(A, B, index, row_count=16, is_bulk=True)
    mesh.run_for(0.05)
    mesh.send(A, B, 1000)
    mesh.run_for(1)
    times = {request_id: time for time, _, _, request_id in mesh.deliveries}
    bulk_frame_s, delay_s = mesh.costs.get_transmission_time(16 * 16_384 + 200), mesh.plan.get_delay(A, B, 0)
    assert len(times) == len(mesh.get_hops()) == 101
    assert times[1000] < 0.05 + bulk_frame_s + delay_s
    assert times[99] < 100 * (bulk_frame_s + mesh.costs.get_transmission_time(MAX_BULK_GAP_BYTES)) + delay_s


def test_small_frame_overtakes_a_bulk_frame_on_their_common_route(mesh):
    destination = A + 8
    mesh.send(A, destination, 1, row_count=16, is_bulk=True)
    mesh.run_for(0.001)
    mesh.send(A, destination, 2)
    mesh.run_for(1)
    times = {request_id: time for time, _, _, request_id in mesh.deliveries}
    assert times[1] - times[2] > 6 * mesh.costs.get_transmission_time(16 * 16_384)


def test_queues_are_bounded(mesh):
    for _ in range(WINDOW_SIZE + 5):
        mesh.send(A, B)
    for _ in range(MAX_QUEUED_PACKETS + 7):
        mesh.send(A, B, is_bulk=True)
    assert mesh.sum_status("dropped_packets") == 12
    mesh.run_for(1)
    assert mesh.sum_status("queued_bulk_bytes") == 0


def test_truncated_and_malformed_frames_are_counted_and_dropped(mesh):
    mesh.send(A, B)
    valid_frame = encode_frame(0, mesh.frames[0][3].packet)
    frames = [valid_frame[:length] for length in range(len(valid_frame))]
    frames += [
        b"\xc1",
        encode_frame(1, Packet(A, B, b"\x92\xa1\xff\x00", 0)),
        encode_frame(2, Packet(A, 60_000, b"", 0)),
        encode_frame(3, Packet(A, B, b"", 0)) + b"\0",
    ]
    for frame in frames:
        mesh.networks[B].handle_frame(A, frame)
    mesh.networks[B].handle_terrestrial(A, b"")
    assert mesh.sum_status("malformed_frames") == len(frames) + 1
    assert not mesh.deliveries


def test_reserved_packet_takes_no_detour_before_its_ready_time(mesh):
    mesh.networks[A].send_at(B, RowsReply(7, 1, b""), 0, 0.05)
    mesh.set_cut(A, B)
    mesh.run_for(1)
    assert mesh.get_delivered_ids() == [7]
    assert min(time for time, *_, frame, _ in mesh.frames if frame.packet) >= 0.05


def test_reservation_does_not_delay_an_acknowledgement(mesh):
    mesh.send(B, A, 1)
    mesh.run_for(0.005)
    mesh.networks[A].send_at(B, RowsReply(2, 1, b""), 0, 0.1)
    mesh.run_for(1)
    assert mesh.get_delivered_ids() == [1, 2]
    assert mesh.sum_status("retransmitted_frames") == 0


@pytest.mark.parametrize("lost_count", [0, 1])
def test_repeated_message_survives_one_loss_and_is_delivered_and_acknowledged_once(mesh, lost_count):
    draws = iter([0.0] * lost_count + [1.0] * 9)
    mesh.loss_probability, mesh.random.random = 0.5, lambda: next(draws, 1.0)
    mesh.networks[A].send(B, RowsReply(7, 0, b""), is_repeated=True)
    mesh.run_for(1)
    assert mesh.deliveries == [(pytest.approx(mesh.plan.get_delay(A, B, 0), abs=1e-4), A, B, 7)]
    assert mesh.sum_status("retransmitted_frames") == 0
    assert mesh.sum_status("acknowledgement_frames") == 1


def test_lost_frames_do_not_delay_later_retransmissions(mesh):
    mesh.loss_probability, interval_s = 0.05, 0.002
    for index in range(2000):
        mesh.send(A, B, index)
        mesh.run_for(interval_s)
    assert len(mesh.deliveries) > 1900
    assert max(time - index * interval_s for time, _, _, index in mesh.deliveries) < 0.2
