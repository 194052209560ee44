"""Replays read only what they send, no faster than their clients, and within their API key's share."""

import math

import pytest

from orbitmesh.station.streams.entries import BLOCK_TOKEN_COUNT, PAGE_TOKEN_COUNT
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request, list_token_keys

TOKEN_COUNT = 2000
LARGE_DIGEST_SUFFIX = "-" * 300
"""Makes tokens too large for packs, as real traces do. A pack is read whole, and is bounded in bytes."""


@pytest.fixture
def cluster():
    cluster = StreamCluster()
    cluster.reply_token_ids = [97 + number % 26 for number in range(TOKEN_COUNT + 5)]
    return cluster


@pytest.fixture
def station(cluster):
    station = FakeStation(cluster)
    station.token_time_s = 0.002
    return station


@pytest.fixture(params=[False, True], ids=["keys", "packs"])
def is_packed(request, station):
    station.digest_suffix = "" if request.param else LARGE_DIGEST_SUFFIX
    return request.param


@pytest.fixture
def finished(cluster, station, is_packed):
    client = station.create_stream(create_request(TOKEN_COUNT, return_trace=True))
    cluster.run_for(6)
    assert client.ending == ("length", TOKEN_COUNT)
    assert bool(cluster.read_keys(f"streams/{client.stream_id}/packs/")) == is_packed
    return client


def record_token_reads(cluster):
    """Return a list that receives the number of tokens read by each further store request."""
    counts, execute = [], cluster.store.execute

    def execute_and_count(transactions):
        results = execute(transactions)
        if transactions in cluster.requests[-64:]:
            counts.append(sum(len(list_token_keys(result.values)) for result in results))
        return results

    cluster.store.execute = execute_and_count
    return counts


def test_resume_reads_only_the_tokens_from_its_position(cluster, station, finished, is_packed):
    counts = record_token_reads(cluster)
    clients = [station.resume_stream(finished.stream_id, TOKEN_COUNT - 2) for _ in range(300)]
    cluster.run_for(3)
    assert all(
        (client.tokens, client.ending) == (finished.tokens[-1:], finished.ending) for client in clients
    )
    assert sum(counts) == (BLOCK_TOKEN_COUNT if is_packed else 2) * 300


@pytest.mark.parametrize("return_trace", [False, True])
@pytest.mark.parametrize("token_count", [127, 128, 129, 255, 639, 640])
@pytest.mark.parametrize("ending", ["length", "cancelled", "suspended"])
def test_replay_is_whole_at_page_boundaries(cluster, station, return_trace, token_count, ending):
    max_tokens = token_count + (0 if ending == "length" else 3)
    station.token_time_s = 0.1
    first = station.create_stream(create_request(max_tokens, return_trace=return_trace))
    cluster.run_for(0.16 + 0.1 * token_count)
    if ending != "length":
        first.disconnect()
    if ending == "cancelled":
        station.streams.delete_stream(first.stream_id, "", lambda _: None)
        cluster.run_for(1)
    second = station.resume_stream(first.stream_id)
    cluster.run_for(3)
    assert second.tokens[:token_count] == first.tokens
    assert second.ending == (("cancelled", token_count) if ending == "cancelled" else ("length", max_tokens))
    assert len(second.tokens) == second.ending[1]


def test_unread_replay_holds_one_page(cluster, station, finished):
    client = station.resume_stream(finished.stream_id)
    client.is_reading = False
    cluster.run_for(30)
    assert 0 < len(client.tokens) <= 128
    client.is_reading = True
    client.read_next_page()
    cluster.run_for(1)
    assert (client.tokens, client.ending) == (finished.tokens, finished.ending)


def test_concurrent_resumes_of_a_suspended_stream_load_it_once(cluster, station, is_packed):
    first = station.create_stream(create_request(TOKEN_COUNT))
    cluster.run_for(4)
    first.disconnect()
    cluster.run_for(1)
    saved_count = len(cluster.read_token_keys(first.stream_id))
    station.prefill_s = 3
    counts = record_token_reads(cluster)
    clients = [station.resume_stream(first.stream_id, saved_count - 1) for _ in range(100)]
    cluster.run_for(5)
    assert {client.ending for client in clients} == {("length", TOKEN_COUNT)}
    # A load reads one page per transaction, and each page reads at most two packs.
    load_count = (
        2 * BLOCK_TOKEN_COUNT * math.ceil(saved_count / PAGE_TOKEN_COUNT) if is_packed else saved_count
    )
    assert sum(counts) < load_count + (BLOCK_TOKEN_COUNT if is_packed else 2) * len(clients)


def test_flood_of_replays_is_bounded_and_delays_no_other_key(cluster, station, finished, is_packed):
    other = station.create_stream(create_request(scope="other"))
    cluster.run_for(1)
    counts = record_token_reads(cluster)
    flood = [station.resume_stream(finished.stream_id, TOKEN_COUNT - 200) for _ in range(700)]
    for client in flood:
        client.handle_token = lambda *_: None
    cluster.run_for(0.5)
    replay = station.resume_stream(other.stream_id, scope="other")
    cluster.run_for(0.06)
    assert replay.ending == other.ending
    cluster.run_for(9)
    assert max(counts) <= 8 * (BLOCK_TOKEN_COUNT if is_packed else 128) + 10
    assert {(client.stream_id, client.ending) for client in flood} == {
        (finished.stream_id, finished.ending),
        (None, "overloaded"),
    }


def test_timeout_of_a_read_that_was_never_queued_names_the_store(cluster, station, finished):
    healthy_behavior, cluster.draw_store_behavior = cluster.draw_store_behavior, lambda: (None, None)
    unanswered = station.resume_stream(finished.stream_id)
    cluster.run_for(2)
    cluster.draw_store_behavior = healthy_behavior
    answered = station.resume_stream(finished.stream_id, TOKEN_COUNT - 2)
    cluster.run_for(0.5)
    cluster.draw_store_behavior = lambda: (None, None)
    cluster.run_for(2)
    assert (answered.ending, unanswered.ending) == (finished.ending, "store_unavailable")
