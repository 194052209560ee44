"""A stream that has lost holders takes the quickest way back, and keeps what its recovery has achieved."""

import pytest

from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.station.bands.scheduler import recovery_limit, replica_placer
from tests.faults.test_replicas import REPLICAS, list_holders, list_replica, wait_for_replica
from tests.support.fault_simulation import list_generations
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


@pytest.mark.parametrize("is_delegated", [False, True])
def test_stream_with_a_long_context_fails_over_when_its_pair_cannot_slide(tiny_model, is_delegated):
    settings = ("service.mirror_count=0", "links.rate_mbit_s=100", "service.context_limit=2048")
    cluster = start_mesh(tiny_model, None, *REPLICAS, *settings)
    stream = open_stream(cluster, create_token_ids(900), 110)
    generation = wait_for_replica(cluster, 60)
    replica = list_replica(generation)
    cluster.inject("kill", generation.routes.groups[0][:1])
    if is_delegated:
        cluster.inject("cut", [stream.station])
    cluster.run_for(0.3)
    token_count = len(stream.tokens)
    stream.wait_for_tokens(token_count + 1, 5)
    assert stream.get_satellites(token_count) == set(replica)
    stream.check_reply()


def test_resume_keeps_a_partial_rebuild_when_its_replica_has_restarted(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *REPLICAS)
    stream = open_stream(cluster, create_token_ids(400), 120)
    generation = wait_for_replica(cluster, 60)
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster.inject("kill", [*list_holders(generation), *list_replica(generation)], 0.1)
    cluster.wait_until(lambda: (source := generation._replicas.source) and 200 < source.row_count < 400, 8)
    stream.disconnect()
    cluster.run_for(1)
    chunks.clear()
    stream.resume(1).check_reply()
    assert min(chunk.position for chunk in chunks) >= 200


def test_resume_that_has_lost_its_rows_takes_another_streams_prefix(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS, "service.kv_replica=false", "service.mirror_count=0")
    prefix = create_token_ids(160)
    streams = [open_stream(cluster, (*prefix, 300 + index), 150, index) for index in range(3)]
    for stream in streams:
        stream.wait_for_tokens(3)
    holders = [set(list_holders(generation)) for generation in list_generations(cluster)]
    chunks = record_messages(monkeypatch, PrefillChunk)
    cluster.inject("kill", min(holders, key=holders.count))
    for stream in streams:
        stream.check_reply()
    assert min(chunk.position for chunk in chunks) >= len(prefix)


def test_queued_rebuilds_keep_their_generations_and_finish_oldest_first(tiny_model, monkeypatch):
    monkeypatch.setattr(recovery_limit, "MIN_RECOVERY_LIMIT", 1)
    cluster = start_mesh(tiny_model, None, *BANDS, "service.kv_replica=false", "board.gflops=3")
    streams = []
    for seed, length in enumerate((260, 250, 240, 20)):
        streams.append(open_stream(cluster, create_token_ids(length, seed), 12, seed % 3))
        streams[-1].wait_for_tokens(1)
        streams[-1].disconnect()
    cluster.inject("kill", cluster.nodes.satellites, 0.1)
    cluster.run_for(5)
    for index, stream in enumerate(streams):
        streams[index] = stream.resume(index % 3)
        cluster.run_for(0.3)
    generations, start_time = list_generations(cluster), cluster.now
    token_times = {}

    def record_tokens():
        for generation in generations:
            if generation.has_token:
                token_times.setdefault(generation.stream_id, cluster.now)
        return len(token_times) == len(streams)

    cluster.wait_until(record_tokens, 60)
    assert list(token_times) == [stream.stream_id for stream in streams]
    assert token_times[streams[-2].stream_id] > start_time + 10


def test_resume_with_its_rows_does_not_wait_for_rebuilds(tiny_model, monkeypatch):
    monkeypatch.setattr(recovery_limit, "MIN_RECOVERY_LIMIT", 1)
    cluster = start_mesh(tiny_model, None, *BANDS, "service.kv_replica=false", "board.gflops=3")
    lost = open_stream(cluster, create_token_ids(500), 12)
    lost.wait_for_tokens(1)
    lost.disconnect()
    cluster.inject("kill", cluster.nodes.satellites, 0.1)
    cluster.run_for(5)
    intact = open_stream(cluster, create_token_ids(20, 1), 12)
    intact.wait_for_tokens(1)
    intact.disconnect()
    lost = lost.resume(1)
    cluster.run_for(1)
    intact.resume(2).wait_for_tokens(len(intact.tokens) + 1, 3)
    assert not lost.times


def test_late_station_leaves_the_replica_quota_to_the_others(tiny_model, monkeypatch):
    monkeypatch.setattr(replica_placer, "get_move_limit", lambda _stream_count: 1)
    cluster = start_mesh(tiny_model, None, *REPLICAS)
    monkeypatch.setattr(
        cluster.get_node(cluster.nodes.stations[0])._generator._window, "get_load", lambda: 0.7
    )
    for seed in range(2):
        open_stream(cluster, create_token_ids(5, seed), 400).wait_for_tokens(5)
    stream = open_stream(cluster, create_token_ids(5, 2), 400, 1)
    assert wait_for_replica(cluster, 3).stream_id == stream.stream_id


def test_long_context_gets_its_replica_before_later_short_ones(tiny_model, monkeypatch):
    monkeypatch.setattr(replica_placer, "COPY_LIMIT_FACTOR", 0)
    cluster = start_mesh(tiny_model, None, *REPLICAS)
    streams = []
    for seed, length in enumerate((60, 5)):
        streams.append(open_stream(cluster, create_token_ids(length, seed), 400))
        streams[-1].wait_for_tokens(12)
    monkeypatch.setattr(replica_placer, "COPY_LIMIT_FACTOR", 1)
    monkeypatch.setattr(replica_placer, "get_move_limit", lambda _stream_count: 1)
    assert wait_for_replica(cluster).stream_id == streams[0].stream_id
