"""Retention frees a full store, which accepts reads and deletions only, and the keys of expired streams."""

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams.retention import SWEEP_BATCH_SIZE
from tests.station.test_usage import read_usage, start_station
from tests.support.stream_cluster import StreamCluster, create_request


def refuse_writes(cluster):
    """Return the behavior of the healthy store."""
    draw_healthy_behavior = cluster.draw_store_behavior
    cluster.draw_store_behavior = lambda: (
        (None, None) if any(each.writes for each in cluster.requests[-1]) else draw_healthy_behavior()
    )
    return draw_healthy_behavior


@pytest.mark.parametrize("generation_s", [2, 35])
def test_streams_that_were_generating_when_the_store_filled_are_deleted_and_billed(generation_s):
    cluster = StreamCluster(retention_s=5)
    station, stream_count = start_station(cluster), 2 * SWEEP_BATCH_SIZE + 1
    clients = [station.create_stream(create_request(400, scope="a")) for _ in range(stream_count)]
    cluster.run_for(generation_s)
    draw_healthy_behavior = refuse_writes(cluster)
    cluster.run_for(90)
    assert [key for key in cluster.read_keys("streams/") if not key.endswith("/counted")] == []
    resumed = station.resume_stream(clients[0].stream_id, scope="a")
    cluster.draw_store_behavior = draw_healthy_behavior
    cluster.run_for(60)
    assert (resumed.ending, cluster.read_stream_keys()) == ("stream_not_found", [])
    token_count = sum(len(client.tokens) for client in clients)
    assert read_usage(cluster) == {"ship": (stream_count, 3 * stream_count, token_count)}


def test_second_sweep_of_a_stream_keeps_the_key_that_a_new_stream_has_taken(monkeypatch):
    monkeypatch.setattr("orbitmesh.station.streams.manager.UsageSettler", lambda *_: None)
    cluster = StreamCluster(retention_s=100)
    station, request = start_station(cluster), create_request(3, scope="a", idempotency_key="key")
    expired = station.create_stream(request)
    cluster.run_for(140)
    new = station.create_stream(request)
    cluster.run_for(2)
    read_usage(cluster)
    cluster.run_for(20)
    repetition = station.create_stream(request)
    cluster.run_for(1)
    assert repetition.stream_id == new.stream_id != expired.stream_id
    assert not any(expired.stream_id in key for key in cluster.read_stream_keys())


def test_sweep_reads_no_range_with_the_entry_of_a_retained_stream():
    cluster = StreamCluster(retention_s=100)
    start_station(cluster).create_stream(create_request(3, scope="a"))
    cluster.run_for(60)
    (key,) = cluster.read_keys("retention/")
    pages = [each for request in cluster.requests for each in request if "retention/" in each.read_prefixes]
    assert pages and all(
        "retention/" < page.read_end_key < key or key < page.read_start_key for page in pages
    )


@pytest.mark.parametrize("digit", ["9", "z"])
def test_entry_whose_damaged_key_sorts_after_every_lease_is_swept(digit):
    cluster = StreamCluster(retention_s=5)
    start_station(cluster).create_stream(create_request(3, scope="a"))
    cluster.run_for(2)
    (entry,) = cluster.store.execute([Transaction(read_prefixes=("retention/",))])
    ((key, value),) = entry.values.items()
    damaged_key = key.replace("retention/0", f"retention/{digit}")
    cluster.store.execute([Transaction(delete_prefixes=(key,), writes={damaged_key: value})])
    cluster.run_for(90)
    assert cluster.read_keys("retention/") == []
    assert digit == "z" or cluster.read_keys("streams/") == []


def test_key_is_free_after_a_sweep_of_a_damaged_retention_entry():
    cluster = StreamCluster(retention_s=5)
    station, request = start_station(cluster), create_request(3, scope="a", idempotency_key="key")
    expired = station.create_stream(request)
    cluster.run_for(2)
    cluster.store.execute([Transaction(writes=dict.fromkeys(cluster.read_keys("retention/"), b"damaged"))])
    cluster.run_for(60)
    new = station.create_stream(request)
    cluster.run_for(2)
    assert new.ending == ("length", 3)
    assert not any(expired.stream_id in key for key in cluster.read_stream_keys())
