"""A stream is refused only if its KV rows stay unreachable and cannot be recomputed in time."""

from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.station.stall_detector import StallDetector
from tests.support.mesh_client import create_token_ids, delay_messages, filter_messages, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


def test_last_rows_are_recomputed_at_decode_priority_on_a_busy_lane(tiny_model, monkeypatch):
    """Member 0 is lost with the only copy of the newest rows, and the lane has no idle board time."""
    cluster = start_mesh(tiny_model, (create_lane(decode_mode="primary"),), "board.gflops=1")
    stream = open_stream(cluster, create_token_ids(4), 20)
    stream.wait_for_tokens(3)
    filter_messages(monkeypatch, lambda _network, destination, _message: destination != 8)
    stream.wait_for_tokens(8)
    monkeypatch.undo()
    cluster.inject("kill", [0])
    environment = cluster._environments[8]

    def submit_decode() -> None:
        environment.run_operation((5e7, 0.0), environment.now, submit_decode)

    for _ in range(2):
        cluster.call_node(8, submit_decode)
    stream.check_reply()


def test_copy_is_retried_before_a_refusal(tiny_model, caplog):
    """The lane is unreachable for longer than the first copy tries, but returns within the promised time."""
    plan = (create_lane(0, chunk_size=32), create_lane(1, chunk_size=32))
    cluster = start_mesh(tiny_model, plan, "board.gflops=20")
    stream = open_stream(cluster, create_token_ids(1500), 30)
    stream.wait_for_tokens(5)
    member = min(stream.get_satellites())
    cluster.inject("pause", [member, member + 8], 6.3)
    stream.check_reply()
    assert f"stage 0 ({member}=silent {member + 8}=silent)" in caplog.text
    assert "has no time to recompute" in caplog.text


def test_slow_token_extends_the_next_timeout_by_a_bounded_factor():
    detector = StallDetector()
    detector.record_token(0)
    detector.record_token(5)
    detector.expect_token(5, token_time_s=1)
    assert not detector.is_run_stalled(8.5)
    assert detector.is_run_stalled(8.7)


def test_copy_uses_replies_that_arrive_after_their_timeout(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(40), 400)
    stream.wait_for_tokens(3)

    delay_messages(monkeypatch, cluster, RowsReply, 1.5)
    cluster.inject("kill", [0], 1)
    cluster.wait_until(lambda: cluster.sum_statuses("copied_row_count", [0]) >= 2 * 40, 10)
    stream.check_reply()
