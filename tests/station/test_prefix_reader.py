"""A new station reads the prefix index from one station, unless that one cannot give all of it."""

from random import Random

import pytest

from orbitmesh.protocol.prefix_messages import PrefixPage
from orbitmesh.station import prefix_index
from orbitmesh.station.digest_table import DigestTable
from orbitmesh.station.prefix_reader import PAGE_TIMEOUT_S
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

PROMPTS = [create_token_ids(20, seed) for seed in range(3)]


@pytest.fixture
def cluster(tiny_model, monkeypatch):
    monkeypatch.setattr(prefix_index, "PAGE_DIGEST_COUNT", 1)
    cluster = start_mesh(tiny_model, None)
    assert list_cached_counts(cluster, 0) == [0, 0, 0]
    cluster.run_for(1)
    return cluster


def list_cached_counts(cluster, station_index):
    streams = [open_stream(cluster, prompt, 2, station_index) for prompt in PROMPTS]
    for stream in streams:
        stream.check_reply()
    return [stream.cached_count for stream in streams]


def test_each_entry_is_sent_once(cluster, monkeypatch):
    pages = record_messages(monkeypatch, PrefixPage)
    cluster.inject("kill", cluster.nodes.stations[1:2], 1)
    cluster.run_for(2 + PAGE_TIMEOUT_S)
    assert sum(len(page.entries) for page in pages) == len(PROMPTS)
    assert list_cached_counts(cluster, 1) == [19, 19, 19]


def test_stations_that_restart_together_do_not_settle_for_each_others_index(cluster):
    cluster.inject("pause", cluster.nodes.stations[2:], 2)
    cluster.inject("kill", cluster.nodes.stations[:2], 1)
    cluster.run_for(2 + PAGE_TIMEOUT_S)
    assert list_cached_counts(cluster, 1) == [19, 19, 19]


def test_another_station_replaces_a_source_that_stops_replying(cluster, monkeypatch):
    sources = []

    def should_send(network, _destination, message):
        if isinstance(message, PrefixPage) and message.entries:
            sources.append(network._node_id)
        return not (isinstance(message, PrefixPage) and sources[1:] and network._node_id == sources[0])

    filter_messages(monkeypatch, should_send)
    cluster.inject("kill", cluster.nodes.stations[1:2], 1)
    cluster.run_for(2 + PAGE_TIMEOUT_S)
    assert len(set(sources)) == 2
    assert list_cached_counts(cluster, 1) == [19, 19, 19]


def test_digest_table_lists_the_streams_of_a_digest_from_the_latest():
    random, table, digests_by_stream = Random(1), DigestTable(), {}
    for _ in range(500):
        stream_id = f"stream-{random.randrange(5)}"
        if stream_id in digests_by_stream:
            table.remove_stream(stream_id, digests_by_stream.pop(stream_id))
        else:
            digests_by_stream[stream_id] = random.choices(range(8), k=4)
            table.add_stream(stream_id, digests_by_stream[stream_id])
        for digest in range(8):
            expected = [key for key, digests in reversed(digests_by_stream.items()) if digest in digests]
            assert list(table.iterate_streams(digest)) == expected
