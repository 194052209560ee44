"""Prometheus metrics, with vLLM's names where the meaning is the same. Durations are emulated seconds."""

from collections.abc import Iterator, Sequence
from typing import Any

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

INTER_TOKEN_LATENCY_NAME = "vllm:inter_token_latency_seconds"
OUTPUT_TOKENS_NAME = "vllm:generation_tokens"
RUNNING_NAME = "vllm:num_requests_running"
WAITING_NAME = "vllm:num_requests_waiting"

# A ratio of 1.1, from 10 ms to 11.5 s, keeps an interpolated percentile within 10% of the true value.
_GAP_BUCKETS = [round(0.01 * 1.1**index, 4) for index in range(75)]
_DURATION_BUCKETS = [round(0.05 * 1.5**index, 3) for index in range(27)]
_LENGTH_BUCKETS = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000]

_STATUS_METRICS = (
    (GaugeMetricFamily, RUNNING_NAME, "running_count", "Streams that are being generated."),
    (GaugeMetricFamily, WAITING_NAME, "waiting_count", "Streams in the admission queue."),
    (GaugeMetricFamily, "vllm:kv_cache_usage_perc", "kv_usage", "Used share of the KV memory, 0 to 1."),
    (CounterMetricFamily, "vllm:prefix_cache_queries", "prefix_query_tokens", "Prompt tokens looked up."),
    (CounterMetricFamily, "vllm:prefix_cache_hits", "prefix_hit_tokens", "Prompt tokens found in the cache."),
)


class StatusCollector(Collector):
    """Exposes the figures of one result of Station.get_status."""

    def __init__(self, status: dict[str, Any], model_name: str) -> None:
        self._status = status
        self._model_name = model_name

    def collect(self) -> Iterator[Metric]:
        for family_type, name, key, description in _STATUS_METRICS:
            family = family_type(name, description, labels=["model_name"])
            family.add_metric([self._model_name], self._status[key])
            yield family


class StationMetrics:
    def __init__(self, model_name: str) -> None:
        self._model_name = model_name
        self._registry = registry = CollectorRegistry()
        self.inter_token_latency = self._create_histogram(
            INTER_TOKEN_LATENCY_NAME, "Gap between consecutive new tokens of a connection.", _GAP_BUCKETS
        )
        self.time_to_first_token = self._create_histogram(
            "vllm:time_to_first_token_seconds", "Time from a request to its first token.", _DURATION_BUCKETS
        )
        self.queue_time = self._create_histogram(
            "vllm:request_queue_time_seconds", "Time from a request to its admission.", _DURATION_BUCKETS
        )
        self.request_latency = self._create_histogram(
            "vllm:e2e_request_latency_seconds", "Time from a request to its last token.", _DURATION_BUCKETS
        )
        self.prompt_length = self._create_histogram(
            "vllm:request_prompt_tokens", "Prompt tokens per finished request.", _LENGTH_BUCKETS
        )
        self.reply_length = self._create_histogram(
            "vllm:request_generation_tokens", "Output tokens per finished request.", _LENGTH_BUCKETS
        )
        self.prompt_tokens = self._create_counter("vllm:prompt_tokens", "Prefilled tokens.").labels(
            model_name
        )
        self.output_tokens = self._create_counter(OUTPUT_TOKENS_NAME, "New tokens.").labels(model_name)
        self._successes = self._create_counter(
            "vllm:request_success", "Finished requests.", "finished_reason"
        )
        self._errors = self._create_counter("orbitmesh:errors", "Errors sent to clients.", "code")
        self.open_requests = Gauge("orbitmesh:open_requests", "HTTP requests in progress.", registry=registry)

    def count_success(self, finish_reason: str) -> None:
        self._successes.labels(self._model_name, finish_reason).inc()

    def count_error(self, code: str) -> None:
        self._errors.labels(self._model_name, code).inc()

    def render_text(self, station_status: dict[str, Any]) -> bytes:
        return generate_latest(StatusCollector(station_status, self._model_name)) + generate_latest(
            self._registry
        )

    def _create_histogram(self, name: str, description: str, buckets: Sequence[float]) -> Histogram:
        histogram = Histogram(name, description, ["model_name"], registry=self._registry, buckets=buckets)
        return histogram.labels(self._model_name)

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(name, description, ["model_name", *labels], registry=self._registry)
