"""The 10 s promise on resumed connections, and one generation for the connections of all stations."""

from itertools import cycle

import pytest

from orbitmesh.client.resumption import SILENCE_TIMEOUT_S
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamError
from orbitmesh.station.streams import claims
from tests.support.stream_cluster import REPLY, FakeStation, RecordingClient, StreamCluster, create_request


@pytest.fixture
def cluster():
    return StreamCluster()


@pytest.fixture
def stations(cluster):
    return [FakeStation(cluster, node_id) for node_id in range(3)]


def suspend_stream(cluster, stations, prefill_s, request=None):
    """Return a disconnected client that has some tokens. Each later generation prefills for prefill_s."""
    client = stations[0].create_stream(request or create_request())
    cluster.run_for(0.9)
    client.disconnect()
    cluster.run_for(1)
    for station in stations:
        station.prefill_s = prefill_s
        station.generations.clear()
    return client


def list_generations(stations):
    return [generation for station in stations for generation in station.generations]


def wait_for_end(cluster, client, timeout_s):
    deadline = cluster.now + timeout_s
    while client.ending is None:
        assert cluster.now < deadline
        cluster.run_for(0.001)


@pytest.mark.parametrize("retry_delay_s", [0, 10, 25])
@pytest.mark.parametrize("station_count", [1, 3])
def test_long_rebuild_is_refused_in_time_and_serves_a_retry(cluster, stations, station_count, retry_delay_s):
    first = suspend_stream(cluster, stations, prefill_s=40)
    endings = []
    for station, _ in zip(cycle(stations[:station_count]), range(6)):
        client = station.resume_stream(first.stream_id, len(first.tokens) - 1)
        wait_for_end(cluster, client, 9.9)
        endings.append(client.ending)
        if client.tokens:
            break
        cluster.run_for(retry_delay_s)
    assert set(endings[:-1]) == {"generation_stalled"}
    assert "".join(first.texts + client.texts) == REPLY[:10]
    assert len(list_generations(stations)) == 1
    cluster.run_for(1)
    assert [station.streams.get_status()["stream_count"] for station in stations] == [0, 0, 0]


def test_repeated_request_has_the_deadline(cluster, stations):
    request = create_request(idempotency_key="key")
    suspend_stream(cluster, stations, 40, request)
    client = stations[1].create_stream(request)
    wait_for_end(cluster, client, 9)
    assert client.ending == "generation_stalled"


@pytest.mark.parametrize("is_repeated", [False, True])
def test_deadline_includes_the_reads_of_a_slow_store(cluster, stations, is_repeated):
    request = create_request(idempotency_key="key")
    first = suspend_stream(cluster, stations, 0.2, request)
    start_time = cluster.now
    cluster.draw_store_behavior = lambda: (1, 3 if cluster.now < start_time + 1 else 7.5)
    station, starting_after = stations[1], len(first.tokens) - 1
    client = (
        station.create_stream(request)
        if is_repeated
        else station.resume_stream(first.stream_id, starting_after)
    )
    wait_for_end(cluster, client, 9)
    assert client.ending == "store_unavailable"


@pytest.mark.parametrize(("replay_s", "elapsed_s"), [(3, 0), (0.05, 3), (3.9, 3.9)])
def test_replayed_tokens_do_not_extend_the_deadline(cluster, stations, replay_s, elapsed_s):
    """The API replays a response from its first token, and sends only what the client lacks."""
    first, client = suspend_stream(cluster, stations, 10), RecordingClient(cluster)
    start_time = cluster.now
    cluster.draw_store_behavior = lambda: (0.025, replay_s if cluster.now < start_time + 0.01 else 1)
    client.connection = stations[1].streams.resume_stream(first.stream_id, "", -1, client, None, elapsed_s)
    wait_for_end(cluster, client, 8.5 - elapsed_s)
    cluster.run_for(15)
    assert len(cluster.read_token_keys(first.stream_id)) > len(first.tokens)


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("is_store_down", [False, True])
def test_deadline_starts_when_the_request_reaches_the_host(cluster, stations, is_repeated, is_store_down):
    request, client = create_request(idempotency_key="key"), RecordingClient(cluster)
    first, streams = suspend_stream(cluster, stations, 40, request), stations[1].streams
    if is_store_down:
        cluster.draw_store_behavior = lambda: (None, None)
    client.connection = (
        streams.create_stream(request, client, elapsed_s=7)
        if is_repeated
        else streams.resume_stream(first.stream_id, "", -1, client, elapsed_s=7)
    )
    wait_for_end(cluster, client, 2)
    assert client.ending == ("store_unavailable" if is_store_down else "generation_stalled")


def test_request_that_is_read_after_its_deadline_gets_the_saved_tokens(cluster, stations):
    first = stations[0].create_stream(create_request())
    wait_for_end(cluster, first, 10)
    cluster.draw_store_behavior = lambda: (0.15, 0.3)
    client = RecordingClient(cluster)
    client.connection = stations[1].streams.resume_stream(first.stream_id, "", -1, client, elapsed_s=60)
    wait_for_end(cluster, client, 2)
    assert (client.texts, client.ending) == (first.texts, first.ending)


def test_resume_in_a_store_outage_is_refused_before_its_client_leaves(cluster, stations):
    first = suspend_stream(cluster, stations, 0.2)
    cluster.draw_store_behavior = lambda: (None, None)
    client = stations[1].resume_stream(first.stream_id)
    wait_for_end(cluster, client, SILENCE_TIMEOUT_S - 0.5)
    assert client.ending == "store_unavailable"


@pytest.mark.parametrize(("prefill_s", "added_count"), [(12, 1), (1000, 0)])
def test_abandoned_rebuild_stops_at_its_token_or_its_timeout(cluster, stations, prefill_s, added_count):
    first = suspend_stream(cluster, stations, prefill_s)
    stations[1].resume_stream(first.stream_id)
    cluster.run_for(24 if added_count else 309)
    assert stations[1].generations[0].is_stopped
    assert len(cluster.read_token_keys(first.stream_id)) == len(first.tokens) + added_count


@pytest.mark.parametrize("failure", ["kill", "error"])
def test_follower_takes_over_from_a_failed_generator(cluster, stations, failure):
    first = stations[0].create_stream(create_request(max_tokens=50))
    cluster.run_for(1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(1)
    assert stations[1].generations == []
    if failure == "kill":
        stations[0].is_running = False
    else:
        stations[0].generations[0].fail(StreamError("generation_stalled", "stalled"))
    wait_for_end(cluster, second, 12)
    assert "".join(second.texts) == REPLY[:50]


@pytest.mark.parametrize("case", ["announced", "lost", "oversized"])
def test_follower_reads_only_the_tokens_that_no_announcement_has(cluster, stations, monkeypatch, case):
    if case == "oversized":
        monkeypatch.setattr(claims, "MAX_ANNOUNCED_BYTES", 1)
    first = stations[0].create_stream(create_request(max_tokens=50))
    cluster.run_for(1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(1)
    cluster.requests.clear()
    remaining_count = 50 - len(second.tokens)
    cluster.message_delay_s = None if case == "lost" else 0.01
    cluster.run_for(0.7)
    cluster.message_delay_s = 0.01
    wait_for_end(cluster, second, 12)
    assert (second.tokens, second.texts, second.ending) == (first.tokens, first.texts, ("length", 50))
    token_prefix = f"streams/{first.stream_id}/tokens/"
    read_count = sum(token_prefix in item.read_prefixes for items in cluster.requests for item in items)
    # The generating station ends its claim with the last token, and does not announce that.
    assert read_count >= remaining_count if case == "oversized" else read_count == 1 + (case == "lost")
    assert stations[1].generations == []


def test_follower_of_a_first_prefill_gets_its_stall(cluster, stations):
    stations[0].prefill_s = 60
    first = stations[0].create_stream(create_request())
    cluster.run_for(1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(20)
    assert (second.stream_id, second.ending) == (first.stream_id, None)
    stations[0].generations[0].fail(StreamError("generation_stalled", "stalled"))
    cluster.run_for(0.1)
    assert second.ending == "generation_stalled"


def test_drained_station_does_not_follow(cluster, stations):
    first = stations[0].create_stream(create_request(max_tokens=50))
    cluster.run_for(1)
    stations[1].is_drained, stations[1].refusal = True, "no_lane_available"
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(1)
    assert second.ending == "no_lane_available"


@pytest.mark.parametrize("outage_s", [0.9, 3])
def test_prefill_continues_across_reconnects(cluster, stations, outage_s):
    for station in stations:
        station.prefill_s = 20
    client = stations[0].create_stream(create_request())
    for index in range(5):
        cluster.run_for(3)
        if client.tokens:
            break
        client.disconnect()
        cluster.run_for(outage_s)
        client = stations[index % 3].resume_stream(client.stream_id)
    cluster.run_for(3)
    assert client.ending == ("length", 10)


@pytest.mark.parametrize("prefill_s", [1, 60])
def test_disconnect_in_a_prefill_saves_no_token(cluster, stations, prefill_s):
    stations[0].prefill_s = prefill_s
    client = stations[0].create_stream(create_request())
    cluster.run_for(0.5)
    client.disconnect()
    cluster.run_for(2.3)
    assert stations[0].generations[0].is_stopped
    assert cluster.read_token_keys(client.stream_id) == []


@pytest.mark.parametrize("station_index", [0, 1])
@pytest.mark.parametrize(("prefill_s", "expected_count"), [(40, 1), (1000, 0)])
def test_prefill_of_a_reconnected_client_stops_at_its_token_or_its_timeout(
    cluster, stations, station_index, prefill_s, expected_count
):
    stations[0].prefill_s = prefill_s
    client = stations[0].create_stream(create_request())
    cluster.run_for(1)
    client.disconnect()
    client = stations[station_index].resume_stream(client.stream_id)
    cluster.run_for(1)
    client.disconnect()
    cluster.run_for(min(prefill_s, 41))
    assert [generation.is_stopped for generation in list_generations(stations)] == [True]
    assert len(cluster.read_token_keys(client.stream_id)) == expected_count


@pytest.mark.parametrize(
    ("contention", "prefill_s", "outage_s", "max_connection_count"),
    [(None, 500, 600, 7), ("is_key_limited", 20, 5, 9), ("is_short_of_capacity", 20, 5, 9)],
)
def test_returning_client_finishes_a_prefill_that_each_stop_discards(
    cluster, stations, contention, prefill_s, outage_s, max_connection_count
):
    """As with a prompt's log probabilities. No station sees the client twice in a row."""
    for station in stations:
        station.prefill_s = prefill_s
        if contention:
            setattr(station, contention, True)
    client = stations[0].create_stream(create_request())
    for index in range(1, max_connection_count + 1):
        cluster.run_for(1)
        if client.tokens:
            break
        client.disconnect()
        cluster.run_for(outage_s)
        client = stations[index % 3].resume_stream(client.stream_id)
    assert client.tokens


@pytest.mark.parametrize("is_refused", [False, True])
def test_capacity_shortage_stops_a_rebuild_unless_its_client_was_refused(cluster, stations, is_refused):
    first = suspend_stream(cluster, stations, prefill_s=200)
    stations[1].is_short_of_capacity = True
    client = stations[1].resume_stream(first.stream_id)
    cluster.run_for(9 if is_refused else 7)
    if not is_refused:
        client.disconnect()
    cluster.run_for(10)
    assert not stations[1].generations[0].is_stopped
    cluster.run_for(150 if is_refused else 2.3)
    assert stations[1].generations[0].is_stopped != is_refused


@pytest.mark.parametrize("station_count", [1, 3])
@pytest.mark.parametrize(("retry_delay_s", "expected_count"), [(2.3, 1), (9.5, 1), (20, 2)])
def test_rebuild_at_max_streams_outlasts_the_delay_of_a_retry(
    cluster, stations, station_count, retry_delay_s, expected_count
):
    first = suspend_stream(cluster, stations, prefill_s=40)
    for station in stations:
        station.is_key_limited = True
    for station, _ in zip(cycle(stations[:station_count]), range(5)):
        client = station.resume_stream(first.stream_id, len(first.tokens) - 1)
        wait_for_end(cluster, client, 9.9)
        if client.tokens:
            break
        cluster.run_for(retry_delay_s)
    assert client.tokens
    generations = list_generations(stations)
    assert sum(item.token_count == len(first.tokens) for item in generations) == expected_count - 1


def test_connections_shorter_than_every_resume_finish_a_stream(cluster, stations):
    client = suspend_stream(cluster, stations, prefill_s=5)
    texts = list(client.texts)
    for index in range(10):
        client = stations[index % 3].resume_stream(client.stream_id, len(texts) - 1)
        cluster.run_for(1)
        texts += client.texts
        if client.ending:
            break
        client.disconnect()
        cluster.run_for(400)
    assert "".join(texts) == REPLY[:10]


def test_disconnect_of_the_last_follower_suspends_generation(cluster, stations):
    first = stations[0].create_stream(create_request(max_tokens=200))
    cluster.run_for(1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(1)
    first.disconnect()
    cluster.run_for(5)
    assert len(second.tokens) > 30
    second.disconnect()
    cluster.run_for(0.02)
    assert [generation.is_stopped for generation in list_generations(stations)] == [True]


@pytest.mark.parametrize(("message_delay_s", "max_delay_s"), [(0.01, 0.15), (None, 2.3)])
def test_second_station_sends_saved_tokens_at_once(cluster, stations, message_delay_s, max_delay_s):
    """Stations that cannot reach each other both generate, and poll the store."""
    cluster.message_delay_s, stations[1].prefill_s = message_delay_s, 11
    first = stations[0].create_stream(create_request(max_tokens=200))
    cluster.run_for(0.1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.run_for(45)
    assert (second.tokens, second.ending) == (first.tokens, ("length", 200))
    assert max(b - a for a, b in zip(first.token_times, second.token_times, strict=True)) < max_delay_s


@pytest.mark.parametrize("slow_index", [None, 1, 2])
def test_followers_of_a_lost_station_end_with_one_generation(cluster, stations, slow_index):
    first = stations[0].create_stream(create_request(max_tokens=50))
    cluster.run_for(1)
    clients = [station.resume_stream(first.stream_id) for station in stations[1:]]
    cluster.run_for(1)
    if slow_index:
        stations[slow_index].prefill_s = 20
    stations[0].is_running = False
    cluster.run_for(4)
    counts = [sum(not item.is_stopped for item in station.generations) for station in stations]
    assert sum(counts[1:]) == 1 and not (slow_index and counts[slow_index])
    cluster.run_for(10)
    assert [client.ending for client in clients] == [("length", 50)] * 2


def test_station_that_continues_behind_another_generation_stops_its_own(cluster, stations):
    first = stations[0].create_stream(create_request(max_tokens=90))
    cluster.run_for(1)
    second = stations[1].resume_stream(first.stream_id)
    cluster.message_delay_s, stations[0].token_time_s = None, 0.5
    cluster.run_for(4)
    cluster.message_delay_s = 0.01
    cluster.run_for(2)
    assert [station.generations[-1].is_stopped for station in stations[:2]] == [True, False]
    cluster.run_for(20)
    assert first.ending == second.ending == ("length", 90)


def test_follower_of_a_preempted_generation_is_admitted_again(cluster, stations):
    first = stations[0].create_stream(create_request(max_tokens=50))
    cluster.run_for(1)
    stations[1].resume_stream(first.stream_id)
    cluster.run_for(1)
    admissions, start_generation, generation = [], stations[1].start_generation, stations[0].generations[0]
    stations[1].start_generation = lambda *values: admissions.append(values[4]) or start_generation(*values)
    token_count = generation.token_count
    while generation.token_count == token_count:
        cluster.run_for(0.001)
    cluster.run_for(0.02)  # The token's save is in flight, and is never announced.
    generation.fail(StreamError("overloaded", "preempted"))
    cluster.run_for(1)
    assert admissions == [Admission.NONE]
