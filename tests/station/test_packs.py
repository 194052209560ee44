"""A block of tokens becomes one value, and no reader, late request or other station can tell."""

import base64
import gzip
import json

import msgspec
import pytest

from orbitmesh.protocol.streams import Token
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams import entries
from orbitmesh.station.streams.entries import BLOCK_TOKEN_COUNT
from tests.station.test_settler import read_settled_counts
from tests.support.released_directories import DATA_DIRECTORY
from tests.support.stream_cluster import REPLY, FakeStation, StreamCluster, create_request

TOKEN_COUNT = 2 * BLOCK_TOKEN_COUNT + 50


def create_cluster(seed=0):
    cluster = StreamCluster(seed)
    cluster.reply_token_ids = [97 + number % 26 for number in range(TOKEN_COUNT)]
    return cluster


def create_station(cluster, node_id=1):
    station = FakeStation(cluster, node_id)
    station.token_time_s = 0.002
    return station


def count_keys(cluster, stream_id):
    """Return the numbers of packs and of token keys."""
    return tuple(len(cluster.read_keys(f"streams/{stream_id}/{name}/")) for name in ("packs", "tokens"))


def generate_prefix(cluster, station, token_count, request):
    """Return a connected client whose stream has exactly token_count saved tokens."""
    client = station.create_stream(request)
    station.generations[-1]._request = create_request(token_count)
    cluster.run_for(1 + token_count * station.token_time_s)
    assert len(client.tokens) == token_count
    return client


def repeat_all_requests(cluster):
    """In reverse order, so that no later request repairs the effect of an earlier one."""
    for transactions in cluster.requests[::-1]:
        cluster.store.execute(transactions)


@pytest.mark.parametrize(("token_count", "pack_count"), [(1, 1), (1000, 1), (1001, 2), (TOKEN_COUNT, 3)])
def test_finished_stream_is_one_value_per_block_even_after_late_requests(token_count, pack_count):
    cluster = create_cluster()
    station = create_station(cluster)
    first = generate_prefix(cluster, station, token_count, create_request(token_count))
    assert count_keys(cluster, first.stream_id) == (pack_count, 0)
    repeat_all_requests(cluster)
    assert count_keys(cluster, first.stream_id) == (pack_count, 0)
    starts = [start for start in (0, 1, 873, 999, 1000, 1001, token_count) if start <= token_count]
    replays = [station.resume_stream(first.stream_id, start - 1) for start in starts]
    beyond = station.resume_stream(first.stream_id, token_count)
    cluster.run_for(1)
    assert [each.tokens for each in replays] == [first.tokens[start:] for start in starts]
    assert {each.ending for each in replays} == {("length", token_count)}
    assert beyond.ending == "invalid_position"


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(("saved_count", "pack_count"), [(1, 0), (7, 1), (1000, 1), (1001, 1), (1002, 2)])
def test_stream_without_a_client_keeps_one_token_key(saved_count, pack_count, is_cancelled):
    cluster = create_cluster()
    station = create_station(cluster)
    first = generate_prefix(cluster, station, saved_count, create_request(1010))
    if is_cancelled:
        station.streams.delete_stream(first.stream_id, "", lambda _: None)
    else:
        first.disconnect()
    cluster.run_for(1)
    assert count_keys(cluster, first.stream_id) == (pack_count, 1)
    second = create_station(cluster, 2).resume_stream(first.stream_id)
    cluster.run_for(4)
    repeat_all_requests(cluster)
    assert second.tokens[:saved_count] == first.tokens
    assert second.ending == (("cancelled", saved_count) if is_cancelled else ("length", 1010))
    assert count_keys(cluster, first.stream_id) == ((pack_count, 1) if is_cancelled else (2, 0))


def test_save_in_flight_at_the_disconnect_is_packed_too():
    cluster = create_cluster()
    client = create_station(cluster).create_stream(create_request(500))
    cluster.run_for(0.5)
    client.disconnect()
    cluster.run_for(1)
    assert len(cluster.read_token_keys(client.stream_id)) > len(client.tokens)
    assert count_keys(cluster, client.stream_id) == (1, 1)


def test_late_save_after_an_oversized_block_does_not_duplicate_a_packed_token(monkeypatch):
    monkeypatch.setattr(entries, "MAX_PACK_BYTES", 10_000)
    cluster = create_cluster()
    station = create_station(cluster)
    first = generate_prefix(cluster, station, BLOCK_TOKEN_COUNT, create_request(1050))
    station.is_running = False
    second = create_station(cluster, 2).resume_stream(first.stream_id)
    cluster.run_for(4)
    repeat_all_requests(cluster)
    assert second.ending == ("length", 1050)
    assert count_keys(cluster, first.stream_id) == (1, BLOCK_TOKEN_COUNT)


@pytest.mark.parametrize("digest_suffix", ["", "-other"])
def test_station_that_missed_the_packing_compares_its_first_token(digest_suffix):
    """Without messages both stations generate, and the slow one finds no key of token 0."""
    cluster = create_cluster()
    cluster.message_delay_s = None
    slow, fast = create_station(cluster), create_station(cluster, 2)
    slow.prefill_s, slow.digest_suffix = 1.0, digest_suffix
    first = slow.create_stream(create_request(20))
    cluster.run_for(0.1)
    second = fast.resume_stream(first.stream_id)
    cluster.run_for(1.5)
    assert second.ending == ("length", 20)
    expected = ([], "token_conflict") if digest_suffix else (second.tokens, second.ending)
    assert (first.tokens, first.ending) == expected
    assert count_keys(cluster, first.stream_id) == (1, 0)


def test_poll_notices_that_another_station_has_finished_and_packed_the_stream():
    cluster = create_cluster()
    cluster.message_delay_s = None
    first = generate_prefix(cluster, create_station(cluster), 5, create_request(20))
    create_station(cluster, 2).resume_stream(first.stream_id)
    cluster.run_for(3)
    assert first.ending == ("length", 20)


def test_packing_confirms_a_pending_claim_of_the_idempotency_key(monkeypatch):
    monkeypatch.setattr(entries.StreamEntries, "build_confirmation", entries.StreamEntries.build_read_request)
    cluster = create_cluster()
    station = create_station(cluster)
    generate_prefix(cluster, station, 5, create_request(5, idempotency_key="key", body_digest="body"))
    other = station.create_stream(create_request(5, idempotency_key="key", body_digest="other"))
    cluster.run_for(10)
    assert other.ending == "idempotency_conflict"


@pytest.mark.parametrize("seed", range(8))
def test_lost_stations_and_unknown_outcomes_leave_one_token_sequence(seed):
    cluster = create_cluster(seed)
    random, healthy_behavior = cluster.random, cluster.draw_store_behavior
    cluster.message_delay_s = None if seed % 2 else 0.01

    def draw_store_behavior():
        delay_s = random.expovariate(40)
        behaviors = [(delay_s, 2 * delay_s), (None, None), (delay_s, None), (random.uniform(3, 12), None)]
        return random.choices(behaviors, [40, 1, 1, 1])[0]

    stations = [create_station(cluster, node_id) for node_id in range(3)]
    clients = [generate_prefix(cluster, stations[0], 900, create_request(TOKEN_COUNT))]
    stream_id, cluster.draw_store_behavior = clients[0].stream_id, draw_store_behavior
    for _ in range(25):
        previous, station = random.choice(clients), random.choice(stations)
        if previous.ending is None and random.random() < 0.7:
            previous.disconnect()
        if random.random() < 0.2:
            station.is_running = False
            station = stations[station.node_id] = create_station(cluster, station.node_id)
        station.token_time_s = random.choice([0.002, 0.02])
        saved_count = len(cluster.read_token_keys(stream_id))
        clients.append(station.resume_stream(stream_id, saved_count - random.choice([1, 2, 600])))
        cluster.run_for(random.expovariate(1))
    cluster.draw_store_behavior = healthy_behavior
    final = create_station(cluster, 3).resume_stream(stream_id)
    cluster.run_for(40)
    assert final.ending == ("length", TOKEN_COUNT)
    assert count_keys(cluster, stream_id) == (3, 0)
    for client in clients:
        assert client.ending in (
            final.ending,
            None,
            "disconnected",
            "store_unavailable",
            "generation_stalled",
        )
        assert client.tokens == [final.tokens[token.sequence_number] for token in client.tokens]


def test_streams_and_usage_of_74abcb6_open_and_continue_into_a_pack():
    fixture = json.loads(gzip.decompress((DATA_DIRECTORY / "release-74abcb6/streams.json.gz").read_bytes()))
    cluster, streams = StreamCluster(retention_s=1e10), fixture["streams"]
    writes = {key: base64.b64decode(value) for key, value in fixture["entries"].items()}
    cluster.store.execute([Transaction(writes=writes)])
    station = create_station(cluster)
    clients = {name: station.resume_stream(stream["id"]) for name, stream in streams.items()}
    cluster.run_for(15)
    repeat = station.create_stream(create_request(200, idempotency_key="suspended", body_digest="suspended"))
    cluster.run_for(1)
    for name, client in clients.items():
        expected_tokens = msgspec.convert(streams[name]["tokens"], list[Token])
        assert client.tokens[: len(expected_tokens)] == expected_tokens
        assert "".join(client.texts) == REPLY[: len(client.tokens)]
    assert [each.ending for each in clients.values()] == [("length", 10), ("cancelled", 105), ("length", 200)]
    assert (repeat.tokens, count_keys(cluster, repeat.stream_id)) == (clients["suspended"].tokens, (1, 0))
    assert read_settled_counts(cluster) == (3, 10 + 105 + 200)
