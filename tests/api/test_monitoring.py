from collections import Counter

import httpx
from prometheus_client.parser import text_string_to_metric_families

from tests.support.api_requests import CHAT_PATH, assert_error, create_body
from tests.support.cluster import start_cluster, wait_until


def get_samples(client):
    families = text_string_to_metric_families(client.get("/metrics").text)
    return [sample for family in families for sample in family.samples]


def get_totals(client):
    totals = Counter()
    for sample in get_samples(client):
        totals[sample.name] += sample.value
    return dict(totals)


def test_health_follows_the_station(station, client):
    assert client.get("/health").status_code == 200
    station.is_healthy = False
    assert_error(client.get("/health"), 503, "not_ready")
    assert station.find_unavailable_reason() in client.get("/health").json()["error"]["message"]


def test_metrics_count_new_tokens_and_not_replays(client):
    completion = client.post(CHAT_PATH, json=create_body(max_tokens=5)).json()
    assert client.get(f"{CHAT_PATH}/{completion['id']}").status_code == 200
    client.post(CHAT_PATH, json=create_body(best_of=2))
    values = get_totals(client)
    expected = {
        "vllm:generation_tokens_total": 5,
        "vllm:prompt_tokens_total": completion["usage"]["prompt_tokens"],
        "vllm:inter_token_latency_seconds_count": 4,
        "vllm:time_to_first_token_seconds_count": 1,
        "vllm:request_success_total": 1,
        "vllm:num_requests_running": 0,
        "vllm:num_requests_waiting": 2,
        "vllm:kv_cache_usage_perc": 0.25,
        "vllm:prefix_cache_queries_total": 30,
        "vllm:prefix_cache_hits_total": 20,
        "orbitmesh:errors_total": 1,
    }
    assert {name: values[name] for name in expected} == expected


def test_every_series_exists_before_its_first_event(station, client):
    def get_series():
        return {(sample.name, *sample.labels.values()) for sample in get_samples(client)}

    initial_series = get_series()
    client.post(CHAT_PATH, json=create_body())
    client.post(CHAT_PATH, json=create_body(best_of=2))
    client.get("/unknown")
    assert get_totals(client)["orbitmesh:errors_total"] == 2
    assert get_series() == initial_series


def test_stream_with_two_connections_is_counted_once(station, client):
    station.token_limit = 0
    with (
        client.stream("POST", CHAT_PATH, json=create_body(stream=True, max_tokens=5)) as first,
        client.stream("GET", f"{CHAT_PATH}/{first.headers['x-stream-id']}?stream=true") as second,
    ):
        station.token_limit = None
        assert first.read() == second.read()
    totals = get_totals(client)
    expected = {
        "vllm:generation_tokens_total": 5,
        "vllm:inter_token_latency_seconds_count": 4,
        "vllm:time_to_first_token_seconds_count": 1,
        "vllm:request_success_total": 1,
        "vllm:request_generation_tokens_sum": 5,
    }
    assert {name: totals[name] for name in expected} == expected


def test_real_stations_count_a_shared_stream_once_and_report_a_store_outage(tmp_path, tiny_model_directory):
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        clients = [httpx.Client(base_url=url, timeout=60) for url in cluster.station_urls[:2]]
        with clients[0] as client, clients[1] as other_client:
            body = create_body(stream=True, max_tokens=30, ignore_eos=True)
            with client.stream("POST", CHAT_PATH, json=body) as response:
                other_client.get(f"{CHAT_PATH}/{response.headers['x-stream-id']}").raise_for_status()
                response.read()
            assert sum(get_totals(item)["vllm:generation_tokens_total"] for item in clients) == 30

            def get_state():
                totals = get_totals(client)
                return totals["orbitmesh:ready"], totals["orbitmesh:store_reachable"]

            wait_until(lambda: get_state() == (1, 1))
            cluster.inject_fault("pause", nodes=["store-0"])
            wait_until(lambda: get_state() == (0, 0))
            wait_until(lambda: get_totals(client)["orbitmesh:store_failures_total"])
