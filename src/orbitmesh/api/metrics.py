"""Prometheus metrics, with vLLM's names where the meaning is the same. Durations are emulated seconds."""

from collections.abc import Sequence
from typing import Any, get_args
from weakref import WeakValueDictionary

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from orbitmesh.protocol.http_codes import STATUS_BY_CODE
from orbitmesh.protocol.streams import FinishReason

INTER_TOKEN_LATENCY_NAME = "vllm:inter_token_latency_seconds"
OUTPUT_TOKENS_NAME = "vllm:generation_tokens"
RUNNING_NAME = "vllm:num_requests_running"
WAITING_NAME = "vllm:num_requests_waiting"
KV_USAGE_NAME = "vllm:kv_cache_usage_perc"
OPEN_REQUESTS_NAME = "orbitmesh:open_requests"

# A ratio of 1.1, from 10 ms to 11.5 s, keeps an interpolated percentile within 10% of the true value.
_GAP_BUCKETS = [round(0.01 * 1.1**index, 4) for index in range(75)]
_DURATION_BUCKETS = [round(0.05 * 1.5**index, 3) for index in range(27)]
_LENGTH_BUCKETS = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000]

_STATUS_METRICS = (
    (GaugeMetricFamily, RUNNING_NAME, "running_count", "Streams that are being generated."),
    (GaugeMetricFamily, WAITING_NAME, "waiting_count", "Streams in the admission queue."),
    (GaugeMetricFamily, KV_USAGE_NAME, "kv_usage", "Used share of the KV memory, 0 to 1."),
    (CounterMetricFamily, "vllm:prefix_cache_queries", "prefix_query_tokens", "Prompt tokens looked up."),
    (CounterMetricFamily, "vllm:prefix_cache_hits", "prefix_hit_tokens", "Prompt tokens found in the cache."),
    (CounterMetricFamily, OUTPUT_TOKENS_NAME, "saved_token_count", "Tokens that this station saved."),
    (GaugeMetricFamily, "orbitmesh:ready", "is_ready", "1 if /health answers 200, otherwise 0."),
    (GaugeMetricFamily, "orbitmesh:store_reachable", "is_store_reachable", "1 if the store confirms writes."),
    (CounterMetricFamily, "orbitmesh:store_requests", "store_request_count", "Store requests, with probes."),
    (CounterMetricFamily, "orbitmesh:store_failures", "store_failure_count", "Unconfirmed store requests."),
)


class _FamilyList(Collector):
    def __init__(self, families: list[Metric]) -> None:
        self._families = families

    def collect(self) -> list[Metric]:
        return self._families


def render_text(families: list[Metric]) -> bytes:
    return generate_latest(_FamilyList(families))


class StationMetrics:
    def __init__(self, model_name: str) -> None:
        self._model_name = model_name
        self._registry = registry = CollectorRegistry()
        self.inter_token_latency = self._create_histogram(
            INTER_TOKEN_LATENCY_NAME, "Gap between consecutive new tokens of a stream.", _GAP_BUCKETS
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
        self._successes = self._create_counter(
            "vllm:request_success", "Finished requests.", "finished_reason"
        )
        self._errors = self._create_counter("orbitmesh:errors", "Errors sent to clients.", "code")
        self.open_requests = Gauge(OPEN_REQUESTS_NAME, "HTTP requests in progress.", registry=registry)
        # increase() misses the first event of a series that was not scraped at 0.
        for finish_reason in get_args(FinishReason):
            self._successes.labels(model_name, finish_reason)
        for code in STATUS_BY_CODE:
            self._errors.labels(model_name, code)
        self._stream_meters: WeakValueDictionary[str, StreamMeter] = WeakValueDictionary()

    def get_stream_meter(self, stream_id: str, prompt_length: int, request_time: float) -> "StreamMeter":
        """Return the meter that the stream's connections share while any of them holds it."""
        return self._stream_meters.setdefault(stream_id, StreamMeter(self, prompt_length, request_time))

    def count_success(self, finish_reason: str) -> None:
        self._successes.labels(self._model_name, finish_reason).inc()

    def count_error(self, code: str) -> None:
        self._errors.labels(self._model_name, code).inc()

    def collect_families(self, station_counts: dict[str, Any]) -> list[Metric]:
        families: list[Metric] = []
        for family_type, name, key, description in _STATUS_METRICS:
            family = family_type(name, description, labels=["model_name"])
            family.add_metric([self._model_name], station_counts[key])
            families.append(family)
        return [*families, *self._registry.collect()]

    def _create_histogram(self, name: str, description: str, buckets: Sequence[float]) -> Histogram:
        histogram = Histogram(name, description, ["model_name"], registry=self._registry, buckets=buckets)
        return histogram.labels(self._model_name)

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(name, description, ["model_name", *labels], registry=self._registry)


class StreamMeter:
    """Measures each new token of a stream, and its end, once for all of its connections."""

    def __init__(self, metrics: StationMetrics, prompt_length: int, request_time: float) -> None:
        self._metrics = metrics
        self._prompt_length = prompt_length
        self._request_time = request_time
        self._next_number = 0
        self._last_token_time: float | None = None
        self._is_finished = False

    def record_token(self, sequence_number: int, now: float) -> None:
        if sequence_number < self._next_number:
            return
        if self._last_token_time is not None:
            self._metrics.inter_token_latency.observe(now - self._last_token_time)
        elif sequence_number == 0:
            self._metrics.time_to_first_token.observe(now - self._request_time)
            self._metrics.prompt_tokens.inc(self._prompt_length)
        self._next_number, self._last_token_time = sequence_number + 1, now

    def record_finish(self, finish_reason: FinishReason, token_count: int, now: float) -> None:
        if not self._is_finished:
            self._is_finished = True
            self._metrics.count_success(finish_reason)
            self._metrics.request_latency.observe(now - self._request_time)
            self._metrics.prompt_length.observe(self._prompt_length)
            self._metrics.reply_length.observe(token_count)
