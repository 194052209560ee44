"""Streams under store failures, stalled generation and competing stations."""

import logging

import pytest

from tests.support.stream_cluster import REPLY, FakeStation, StreamCluster, create_request


@pytest.fixture
def cluster():
    return StreamCluster()


@pytest.fixture
def station(cluster):
    return FakeStation(cluster)


@pytest.mark.parametrize(("token_time_s", "stop_time_s", "saved_count"), [(60, 61, 2), (1000, 309, 1)])
def test_stalled_generation_gives_an_error_before_ten_seconds(
    cluster, station, token_time_s, stop_time_s, saved_count
):
    """The generation then stops at its next token, or 300 s after the error."""
    station.token_time_s = token_time_s
    client = station.create_stream(create_request())
    cluster.run_for(20)
    assert client.ending == "generation_stalled"
    assert 7.9 < client.ended_at - client.token_times[-1] < 8.5
    cluster.run_for(stop_time_s - 20)
    assert [generation.is_stopped for generation in station.generations] == [True]
    assert len(cluster.read_token_keys(client.stream_id)) == saved_count


def test_store_outage_gives_errors_before_ten_seconds(cluster, station):
    decoding = station.create_stream(create_request(max_tokens=200))
    cluster.run_for(1)
    assert station.streams.is_store_reachable
    healthy_behavior, cluster.draw_store_behavior = cluster.draw_store_behavior, lambda: (None, None)
    new, resumed = station.create_stream(create_request()), station.resume_stream(decoding.stream_id)
    errors = []
    station.streams.delete_stream(decoding.stream_id, "", errors.append)
    cluster.run_for(9.5)
    assert [decoding.ending, new.ending, resumed.ending, errors[0].code] == ["store_unavailable"] * 4
    assert decoding.ended_at - decoding.token_times[-1] < 9.5
    assert new.stream_id is None
    assert not station.streams.is_store_reachable
    cluster.draw_store_behavior = healthy_behavior
    cluster.run_for(1)
    assert station.streams.is_store_reachable


def test_stream_survives_a_short_store_outage(cluster, station):
    client = station.create_stream(create_request(max_tokens=100))
    cluster.run_for(1)
    healthy_behavior, cluster.draw_store_behavior = cluster.draw_store_behavior, lambda: (None, None)
    cluster.run_for(6)
    assert station.generations[0].confirmed_count == len(client.tokens) <= 5
    cluster.draw_store_behavior = healthy_behavior
    cluster.run_for(20)
    assert "".join(client.texts) == REPLY[:100]


@pytest.mark.parametrize("idempotency_key", [None, "key"])
def test_creation_with_a_lost_reply_is_retried(cluster, station, idempotency_key):
    cluster.draw_store_behavior = lambda: (0.025, None if cluster.now < 1 else 0.05)
    client = station.create_stream(create_request(idempotency_key=idempotency_key))
    cluster.run_for(10)
    assert client.ending == ("length", 10)
    assert len(station.generations) == 1


def test_differing_digest_is_a_loud_conflict(cluster, station, caplog):
    faulty_station, cluster.message_delay_s = FakeStation(cluster, node_id=2), None
    faulty_station.digest_suffix, faulty_station.prefill_s = "-wrong", 1
    first = station.create_stream(create_request())
    cluster.run_for(0.5)
    second = faulty_station.resume_stream(first.stream_id)
    cluster.run_for(5)
    assert (first.ending, second.ending) == (("length", 10), "token_conflict")
    assert second.tokens == first.tokens[: len(second.tokens)]
    assert [record.levelno for record in caplog.records] == [logging.CRITICAL]
    assert faulty_station.streams.get_status()["token_conflict_count"] == 1


@pytest.mark.parametrize("message_delay_s", [None, 0.05])
@pytest.mark.parametrize("seed", range(60))
def test_competing_stations_and_unknown_outcomes_deliver_one_token_sequence(seed, message_delay_s):
    cluster = StreamCluster(seed)
    random, cluster.message_delay_s = cluster.random, message_delay_s
    healthy_behavior = cluster.draw_store_behavior

    def draw_store_behavior():
        delay_s = random.expovariate(20)
        lost_request, lost_reply, late_commit = (None, None), (delay_s, None), (random.uniform(3, 12), None)
        return random.choices([(delay_s, 2 * delay_s), lost_request, lost_reply, late_commit], [17, 1, 1, 1])[
            0
        ]

    cluster.draw_store_behavior = draw_store_behavior
    stations = [FakeStation(cluster, node_id) for node_id in range(3)]
    request = create_request(max_tokens=150, idempotency_key="key")
    clients = []
    for _ in range(40):
        station = random.choice(stations)
        station.token_time_s, station.prefill_s = random.choice([0.01, 0.2, 0.6]), random.uniform(0, 2)
        station.refusal = random.choice([None, None, None, "overloaded"])
        previous = random.choice(clients) if clients else None
        if previous and previous.ending is None and random.random() < 0.6:
            previous.disconnect()
        if previous and previous.tokens:
            clients.append(station.resume_stream(previous.stream_id, previous.tokens[-1].sequence_number))
        else:
            clients.append(station.create_stream(request))
        if seed % 3 == 0 and previous and previous.stream_id and random.random() < 0.1:
            station.streams.delete_stream(previous.stream_id, "", lambda _: None)
        cluster.run_for(random.expovariate(2))

    cluster.draw_store_behavior = healthy_behavior
    stations[0].refusal = None
    final = stations[0].create_stream(request)
    cluster.run_for(120)
    assert final.ending == ("length", 150) or (seed % 3 == 0 and final.ending[0] == "cancelled")
    assert "".join(final.texts) == REPLY[: final.ending[1]]
    for client in clients:
        assert client.stream_id in (None, final.stream_id)
        assert client.ending in (
            final.ending,
            "disconnected",
            "overloaded",
            "store_unavailable",
            "generation_stalled",
        )
        assert client.tokens == [final.tokens[token.sequence_number] for token in client.tokens]
    assert [station.streams.get_status()["stream_count"] for station in stations] == [0, 0, 0]
    assert all(generation.is_stopped for station in stations for generation in station.generations)
