"""The life cycle of runs, KV memory, and the sharing of a board between prefill and decoding."""

from orbitmesh.protocol.lane_messages import OpenRun
from orbitmesh.protocol.run_messages import CloseRun
from orbitmesh.satellite.board import PREFILL_PRIORITY, BoardScheduler
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S, SWEEP_INTERVAL_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, start_mesh


def test_late_open_does_not_reopen_a_closed_run(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))
    requests = record_messages(monkeypatch, OpenRun)
    stream = open_stream(cluster, create_token_ids(10), 3)
    stream.check_reply()
    cluster.run_for(1)
    cluster.call_node(stream.station, cluster.get_node(stream.station).network.send, 0, requests[-1])
    cluster.run_for(1)
    assert cluster.find_leaks() == []


def test_run_expires_if_its_close_is_lost(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),))
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, CloseRun))
    open_stream(cluster, create_token_ids(10), 3).check_reply()
    assert cluster.sum_statuses("kv_bytes", cluster.nodes.satellites) > 0
    cluster.run_for(RUN_LEASE_S + SWEEP_INTERVAL_S + 1)
    assert cluster.find_leaks() == []


def test_kv_memory_is_never_exceeded(tiny_model):
    """Memory holds two streams, and the stations admit at the same instant, without each other's loads."""
    cluster = start_mesh(tiny_model, (create_lane(),), "board.kv_memory_mb=3", "service.context_limit=64")
    streams, byte_counts = [], []

    def record_memory() -> bool:
        statuses = cluster.get_statuses([0, 1, 8, 9]).values()
        byte_counts.extend(status["kv_bytes"] + status["kv_cache_bytes"] for status in statuses)
        return all(stream.end_time for stream in streams)

    for batch in range(3):
        streams += [open_stream(cluster, create_token_ids(21, 3 * batch + i), 20, i) for i in range(3)]
        cluster.wait_until(record_memory, 60)
    assert max(byte_counts) == 2 * 40 * 2 * cluster.context.costs.kv_row_bytes <= 3_000_000
    completed_streams = [stream for stream in streams if stream.error is None]
    assert len(completed_streams) >= 6
    for stream in completed_streams:
        stream.check_reply()


def test_prefill_does_not_starve_on_a_saturated_board(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),))
    environment = cluster._environments[47]
    board = BoardScheduler(environment, cluster.context)
    finish_times = []

    def submit_decode() -> None:
        board.submit(0.05, environment.now, submit_decode)

    for _ in range(3):
        cluster.call_node(47, submit_decode)
    start_time = cluster.now
    for tag in range(3):
        arguments = (0.05, PREFILL_PRIORITY + tag, lambda: finish_times.append(cluster.now))
        cluster.call_node(47, board.submit, *arguments)
    cluster.wait_until(lambda: len(finish_times) == 3, 10)
    assert finish_times[0] - start_time > 1


def test_long_prompt_does_not_delay_a_short_one(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(boundaries=(0, 3, 5, 7, 9, 10)),), "board.gflops=7.28")
    long_stream = open_stream(cluster, create_token_ids(400), 2)
    cluster.run_for(1)
    short_stream = open_stream(cluster, create_token_ids(8, 1), 2)
    short_stream.check_reply()
    assert short_stream.times[0] - short_stream.open_time < 3
    assert not long_stream.tokens
    long_stream.check_reply()
