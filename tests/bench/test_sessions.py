from collections import Counter

import pytest

from orbitmesh.bench.clients.sessions import SessionRunner
from orbitmesh.bench.clients.stream_client import MAX_FAILURE_COUNT, StreamClient
from orbitmesh.bench.clients.transport import ChatRequest
from orbitmesh.bench.workload import Workload, load_workload
from orbitmesh.client.resumption import Ending
from orbitmesh.errors import UsageError
from orbitmesh.scenario.loading import load_scenario
from tests.support.fake_transport import FakeTransport

CONTEXT_LIMIT = 256


def start_client(transport):
    return StreamClient(transport, ChatRequest(0, [], 4), 2, lambda _client: None, lambda _text: None)


def serve_reply(connection):
    connection.listener.handle_start()
    connection.send_token(0)
    connection.listener.handle_end(Ending("done"))


def run_sessions(checkpoint, serve_connection, **fields):
    transport, workload = FakeTransport(serve_connection), Workload(**fields)
    scenario = load_scenario("small", [f"service.context_limit={CONTEXT_LIMIT}"])
    runner = SessionRunner(transport, workload, scenario, checkpoint.tokenizer, lambda _record: None)
    runner.start_sessions()
    transport.run_until(workload.duration_s)
    return transport.connections


@pytest.mark.parametrize("kind", ["error", "broken", "truncated"])
def test_client_resumes_at_another_station_after_its_last_token(kind):
    transport = FakeTransport()
    client = start_client(transport)
    client.handle_start()
    transport.connections[0].send_token(0, "a")
    transport.connections[0].send_token(1, "b")
    client.handle_end(Ending(kind))
    transport.run_until(0)
    resumed = transport.connections[1]
    assert resumed.station != 2 and resumed.starting_after == 1
    resumed.send_token(2, "c")
    client.handle_end(Ending("done"))
    assert (client.text, client.record.outcome) == ("abc", "completed")
    assert [(item.ending, item.token_count) for item in client.record.connections] == [(kind, 2), ("done", 1)]


def test_clients_of_one_station_spread_evenly_and_try_each_station_once_per_round():
    next_stations = Counter()
    for request_id in range(200):
        transport = FakeTransport(lambda connection: connection.listener.handle_end(Ending("broken")))
        StreamClient(transport, ChatRequest(request_id, [], 4), 2, lambda _client: None, lambda _text: None)
        transport.run_until(5)
        stations = [connection.station for connection in transport.connections]
        assert sorted(stations[:3]) == sorted(stations[3:6]) == [0, 1, 2]
        next_stations[stations[1]] += 1
    assert 80 < next_stations[0] < 120


def test_client_tries_the_stations_of_other_hosts_first():
    for request_id in range(20):
        transport = FakeTransport(lambda connection: connection.listener.handle_end(Ending("broken")))
        transport.station_hosts = ("a", "b", "a")
        StreamClient(transport, ChatRequest(request_id, [], 4), 2, lambda _client: None, lambda _text: None)
        transport.run_until(2)
        assert [connection.station for connection in transport.connections[:3]] == [2, 1, 0]


def test_client_repeats_the_request_after_five_seconds_without_a_keep_alive():
    transport = FakeTransport()
    client = start_client(transport)
    transport.call_at(1, client.handle_start)
    transport.call_at(3, client.handle_keep_alive)
    transport.run_until(9)
    first, second = transport.connections
    assert first.is_cancelled and (second.time_s, second.request) == (8, first.request)


def test_client_leaves_a_stalled_connection_within_ten_seconds_but_waits_for_a_prefill():
    transport = FakeTransport()
    client = start_client(transport)
    client.handle_start()
    for time_s in range(2, 60, 2):
        transport.call_at(time_s, client.handle_keep_alive)
    transport.call_at(30, transport.connections[0].send_token, 0)
    transport.run_until(39.9)
    assert [item.ending for item in client.record.connections] == ["stalled", "open"]
    client.handle_start()
    transport.run_until(49.9)
    assert [item.ending for item in client.record.connections] == ["stalled", "stalled", "open"]


def test_client_fails_after_a_bounded_number_of_connections():
    transport = FakeTransport(lambda connection: connection.listener.handle_end(Ending("broken")))
    client = start_client(transport)
    transport.run_until(1000)
    assert (client.record.outcome, len(transport.connections)) == ("failed", MAX_FAILURE_COUNT)


def test_refused_turn_is_offered_again_after_retry_after(tiny_model):
    def refuse(connection):
        connection.listener.handle_end(Ending("refused", retry_after_s=4))

    first, second = run_sessions(tiny_model, refuse, sessions=1, duration_s=7)
    assert second.time_s >= 4 and second.request.messages == first.request.messages
    assert second.request.request_id != first.request.request_id


def test_turns_follow_the_distributions_and_fit_the_context_limit(tiny_model):
    connections = run_sessions(tiny_model, serve_reply, sessions=300, duration_s=60)
    requests = [connection.request for connection in connections]
    assert max(len(request.prompt_token_ids) + request.max_tokens for request in requests) == CONTEXT_LIMIT
    assert any([message["content"] for message in request.messages[1:2]] == [" the"] for request in requests)
    station_counts = Counter(connection.station for connection in connections)
    assert station_counts[0] / station_counts[2] == pytest.approx(3, rel=0.35)


def test_seed_and_topic_drift_determine_the_requests(tiny_model):
    def list_requests(**fields):
        connections = run_sessions(tiny_model, serve_reply, sessions=3, duration_s=100, **fields)
        return [connection.request for connection in connections]

    requests, drifted_requests = list_requests(seed=1), list_requests(seed=1, topic_drift_s=50)
    assert requests == list_requests(seed=1) != list_requests(seed=2)
    assert drifted_requests[:3] == requests[:3] and drifted_requests != requests


def test_surge_sessions_send_only_within_their_interval(tiny_model):
    surges, turns = [{"multiplier": 4, "start_s": 10, "end_s": 20}], {"pause_s": {"mean": 1.01}}
    connections = run_sessions(
        tiny_model, serve_reply, sessions=2, duration_s=29.9, surges=surges, turns=turns
    )
    assert Counter(connection.time_s // 10 for connection in connections) == {0: 20, 1: 80, 2: 20}


def test_tier_sessions_are_added_with_their_own_turns(tiny_model):
    tiers = [{"service_tier": "flex", "sessions": 3, "turns": {"output_tokens": {"mean": 2}}}]
    alone, mixed = (
        [
            item.request
            for item in run_sessions(tiny_model, serve_reply, sessions=2, duration_s=1, tiers=added)
        ]
        for added in ([], tiers)
    )
    assert [request.max_tokens for request in mixed if request.service_tier == "flex"] == [2, 2, 2]
    expected = [request.messages for request in alone]
    assert [request.messages for request in mixed if request.service_tier == "default"] == expected


def test_workload_has_its_own_context_limit(tiny_model):
    connections = run_sessions(tiny_model, serve_reply, sessions=50, duration_s=5, context_limit=100)
    requests = [connection.request for connection in connections]
    assert max(len(request.prompt_token_ids) + request.max_tokens for request in requests) == 100
    assert load_workload("chat").context_limit == 2048


def test_conversation_continues_at_the_next_station_after_an_absence(tiny_model):
    turns = {"prompts": ["hello"], "mean_per_conversation": 1e9, "absences": {"share": 1, "duration_s": 300}}
    first, second = run_sessions(
        tiny_model, serve_reply, sessions=1, duration_s=400, turns=turns | {"output_tokens": {"mean": 1}}
    )
    assert (second.station, second.time_s) == ((first.station + 1) % 3, pytest.approx(first.time_s + 300))
    known_counts = (first.request.known_token_count, second.request.known_token_count)
    assert known_counts == (None, len(first.request.prompt_token_ids))


def test_system_prompt_starts_every_turn_and_changes_no_turn(tiny_model):
    turns = {"prompt_tokens": {"mean": 5}, "output_tokens": {"mean": 5}, "pause_s": {"mean": 1}}
    fields = {"sessions": 4, "duration_s": 10, "turns": turns}
    plain = run_sessions(tiny_model, serve_reply, **fields)
    shared = run_sessions(tiny_model, serve_reply, system_prompt_tokens=20, api_key_count=3, **fields)
    ((role, content),) = {tuple(item.request.messages[0].values()) for item in shared}
    assert (role, len(content.split())) == ("system", 20)
    assert [item.request.messages[1:] for item in shared] == [item.request.messages for item in plain]
    assert {item.request.key_index for item in shared} == {0, 1, 2}


def test_system_prompt_beyond_the_context_limit_is_a_usage_error(tiny_model):
    with pytest.raises(UsageError, match=r"raise service\.context_limit from 256"):
        run_sessions(tiny_model, serve_reply, sessions=1, duration_s=1, system_prompt_tokens=CONTEXT_LIMIT)
