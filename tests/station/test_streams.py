"""Creation, resumption, idempotency, deletion and retention of streams while the store is healthy."""

import re

import msgspec
import pytest

from orbitmesh.model.checkpoint.identity import ModelIdentity
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.retention import SWEEP_BATCH_SIZE
from tests.support.stream_cluster import REPLY, FakeStation, StreamCluster, create_request

KEYED_REQUEST = create_request(idempotency_key="key", body_digest="body")


@pytest.fixture
def cluster():
    return StreamCluster(retention_s=100)


@pytest.fixture
def station(cluster):
    return FakeStation(cluster, node_id=1)


@pytest.fixture
def other_station(cluster):
    return FakeStation(cluster, node_id=2)


def test_each_token_is_sent_one_store_round_trip_after_it_is_generated(cluster, station):
    client = station.create_stream(create_request(max_tokens=30))
    cluster.run_for(7)
    assert re.fullmatch("[0-9a-f]{32}", client.stream_id)
    assert "".join(client.texts) == REPLY[:30]
    assert client.finish_reasons == [None] * 29 + ["length"]
    assert client.ending == ("length", 30)
    assert client.token_times == pytest.approx([0.25 + 0.2 * number for number in range(30)], abs=0.0021)
    assert station.streams.get_status()["stream_count"] == 0


def test_saves_of_different_streams_overlap_and_coalesce(cluster, station):
    clients = []
    for _ in range(200):
        clients.append(station.create_stream(create_request(max_tokens=1)))
        cluster.run_for(0.0001)
    cluster.run_for(1)
    assert max(client.token_times[0] - 0.0001 * index for index, client in enumerate(clients)) < 0.2521
    assert len(cluster.requests) < 30


def test_resume_at_another_station_replays_and_continues(cluster, station, other_station):
    first = station.create_stream(create_request(options=b"options"))
    cluster.run_for(0.9)
    first.disconnect()
    cluster.run_for(5)
    assert station.generations[0].token_count == 4
    second = other_station.resume_stream(first.stream_id, starting_after=1)
    cluster.run_for(5)
    assert second.request == first.request
    assert second.tokens[:2] == first.tokens[2:]
    assert [token.epoch for token in second.tokens] == [1, 1] + [2] * 6
    assert second.ending == ("length", 10)


@pytest.mark.parametrize("starting_after", [-1, 8, 9])
def test_finished_stream_needs_no_generator(cluster, station, other_station, starting_after):
    first = station.create_stream(create_request())
    cluster.run_for(5)
    second = other_station.resume_stream(first.stream_id, starting_after)
    cluster.run_for(1)
    assert (second.tokens, second.ending) == (first.tokens[starting_after + 1 :], first.ending)
    assert other_station.generations == []


def test_connections_at_one_station_share_a_generation(cluster, station):
    first = station.create_stream(create_request())
    cluster.run_for(0.5)
    second = station.resume_stream(first.stream_id)
    cluster.run_for(0.5)
    first.disconnect()
    cluster.run_for(5)
    assert "".join(second.texts) == REPLY[:10]
    assert len(station.generations) == 1


def test_listener_may_disconnect_during_a_replay(cluster, station, other_station):
    first = station.create_stream(create_request())
    cluster.run_for(1)
    second = other_station.resume_stream(first.stream_id)
    second.handle_token = lambda *_: second.disconnect()
    cluster.run_for(5)
    assert second.ending == "disconnected"
    assert other_station.generations == []


def test_invalid_resumes_are_refused(cluster, station):
    stream = station.create_stream(create_request(scope="owner"))
    cluster.run_for(5)
    stream_id = stream.stream_id
    cases = [
        (station.resume_stream(stream_id, scope="other"), "stream_not_found"),
        (station.resume_stream("0" * 32, scope="owner"), "stream_not_found"),
        (station.resume_stream(stream_id[:8], scope="owner"), "stream_not_found"),
        (station.resume_stream("\ud800/", scope="owner"), "stream_not_found"),
        (station.resume_stream(stream_id, 10, "owner"), "invalid_position"),
        (station.resume_stream(stream_id, -2, "owner"), "invalid_position"),
        (
            FakeStation(cluster, identity=ModelIdentity("new", "tokenizer")).resume_stream(
                stream_id, scope="owner"
            ),
            "model_changed",
        ),
        (
            FakeStation(cluster, identity=ModelIdentity("model", "new")).resume_stream(
                stream_id, scope="owner"
            ),
            "model_changed",
        ),
    ]
    cluster.run_for(1)
    assert [(client.stream_id, client.ending) for client, _ in cases] == [(None, code) for _, code in cases]


def test_racing_requests_with_one_idempotency_key_get_one_stream(cluster, station, other_station):
    clients = [each.create_stream(KEYED_REQUEST) for each in (station, other_station, station)]
    cluster.run_for(10)
    assert len({(client.stream_id, tuple(client.tokens), client.ending) for client in clients}) == 1
    assert clients[0].ending == ("length", 10)
    assert len([key for key in cluster.read_stream_keys() if key.endswith("/request")]) == 1


def test_idempotency_key_belongs_to_one_body_and_scope(cluster, station):
    first = station.create_stream(KEYED_REQUEST)
    cluster.run_for(5)
    other_body = station.create_stream(msgspec.structs.replace(KEYED_REQUEST, body_digest="other"))
    other_scope = station.create_stream(msgspec.structs.replace(KEYED_REQUEST, scope="other"))
    cluster.run_for(5)
    assert other_body.ending == "idempotency_conflict"
    assert other_scope.stream_id not in (None, first.stream_id)


def test_overloaded_station_replays_a_finished_idempotent_request(cluster, station):
    first = station.create_stream(KEYED_REQUEST)
    cluster.run_for(5)
    station.refusal = "overloaded"
    second = station.create_stream(KEYED_REQUEST)
    cluster.run_for(1)
    assert (second.tokens, second.ending) == (first.tokens, first.ending)


@pytest.mark.parametrize("stream_request", [create_request(), KEYED_REQUEST])
@pytest.mark.parametrize("admission_delay_s", [0, 1])
def test_refused_request_leaves_nothing_in_the_store(cluster, station, stream_request, admission_delay_s):
    station.refusal, station.admission_delay_s = "overloaded", admission_delay_s
    client = station.create_stream(stream_request)
    cluster.run_for(2)
    assert (client.stream_id, client.ending) == (None, "overloaded")
    assert cluster.read_stream_keys() == []


@pytest.mark.parametrize("retry_delay_s", [0, 0.5, 0.9, 0.96, 1.01, 1.1])
def test_refusal_does_not_remove_a_stream_that_another_station_serves(
    cluster, station, other_station, retry_delay_s
):
    station.refusal, station.admission_delay_s = "overloaded", 1
    station.create_stream(KEYED_REQUEST)
    cluster.run_for(retry_delay_s)
    client = other_station.create_stream(KEYED_REQUEST)
    cluster.run_for(5)
    assert client.ending == ("length", 10)


@pytest.mark.parametrize("delay_s", [0.1, 0.55, 0.6, 0.61, 0.65, 0.72])
@pytest.mark.parametrize("is_remote", [False, True])
def test_delete_ends_the_stream_everywhere(cluster, station, other_station, delay_s, is_remote):
    first = station.create_stream(create_request())
    cluster.run_for(delay_s)
    outcomes, entries = [], StreamEntries(first.stream_id)

    def read_unpacked_keys():
        """Only the packing of the tokens and the settlement of the usage may follow the DELETE."""
        usage_keys = (entries.pending_usage_key, entries.counted_usage_key)
        keys = {key for key in cluster.read_stream_keys() if "/packs/" not in key and key not in usage_keys}
        return keys.union(cluster.read_token_keys(first.stream_id))

    (other_station if is_remote else station).streams.delete_stream(
        first.stream_id, "", lambda error: outcomes.append((error, read_unpacked_keys()))
    )
    cluster.run_for(3)
    second = other_station.resume_stream(first.stream_id)
    cluster.run_for(1)
    assert outcomes == [(None, read_unpacked_keys())]
    assert first.ending == second.ending == ("cancelled", len(first.tokens))
    assert first.tokens == second.tokens
    assert station.generations[0].is_stopped


def test_delete_reaches_a_stream_in_prefill(cluster, station, other_station):
    station.prefill_s = 60
    client = station.create_stream(create_request())
    cluster.run_for(1)
    other_station.streams.delete_stream(client.stream_id, "", lambda _: None)
    cluster.run_for(3)
    assert client.ending == ("cancelled", 0)


def test_delete_checks_the_scope_and_keeps_a_finish_reason(cluster, station):
    first = station.create_stream(create_request())
    cluster.run_for(0.5)
    errors = []
    station.streams.delete_stream(first.stream_id, "other", errors.append)
    cluster.run_for(5)
    station.streams.delete_stream(first.stream_id, "", errors.append)
    cluster.run_for(1)
    second = station.resume_stream(first.stream_id)
    cluster.run_for(1)
    assert [error and error.code for error in errors] == ["stream_not_found", None]
    assert first.ending == second.ending == ("length", 10)


def test_streams_are_retained_across_a_restart_then_swept_in_batches(cluster, station):
    for index in range(3 * SWEEP_BATCH_SIZE + 2):
        station.create_stream(create_request(max_tokens=2, idempotency_key=str(index)))
    cluster.run_for(50)
    keys = cluster.read_stream_keys()
    station.is_running = False
    FakeStation(cluster)
    cluster.run_for(51)
    assert cluster.read_stream_keys() == keys != []
    cluster.requests.clear()
    cluster.run_for(40)
    assert cluster.read_stream_keys() == []
    assert max(map(len, cluster.requests)) == SWEEP_BATCH_SIZE


def test_retention_runs_from_the_last_activity(cluster, station):
    station.prefill_s, station.token_time_s = 200, 5
    client = station.create_stream(create_request(max_tokens=40))
    cluster.run_for(400 + 95)
    assert client.ending == ("length", 40)
    assert len(cluster.read_token_keys(client.stream_id)) == 40
    cluster.run_for(40)
    assert cluster.read_stream_keys() == []
