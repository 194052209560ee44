from prometheus_client.parser import text_string_to_metric_families

from tests.support.api_requests import CHAT_PATH, assert_error, create_body


def test_health_follows_the_station(station, client):
    assert client.get("/health").status_code == 200
    station.is_healthy = False
    assert_error(client.get("/health"), 503, "not_ready")


def test_metrics_count_new_tokens_and_not_replays(client):
    completion = client.post(CHAT_PATH, json=create_body(max_tokens=5)).json()
    assert client.get(f"{CHAT_PATH}/{completion['id']}").status_code == 200
    client.post(CHAT_PATH, json=create_body(n=2))
    families = text_string_to_metric_families(client.get("/metrics").text)
    values = {sample.name: sample.value for family in families for sample in family.samples}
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
