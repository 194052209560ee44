"""Recent inter-token latency and throughput, calculated from the stations' Prometheus metrics."""

import asyncio
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from orbitmesh.api.metrics import INTER_TOKEN_LATENCY_NAME, OUTPUT_TOKENS_NAME, RUNNING_NAME, WAITING_NAME

WINDOW_S = 30.0
SCRAPE_TIMEOUT_S = 1.0
PERCENTILES = {"p50_s": 0.5, "p99_s": 0.99, "p999_s": 0.999}

_BUCKET_NAME = INTER_TOKEN_LATENCY_NAME + "_bucket"
_TOKENS_NAME = OUTPUT_TOKENS_NAME + "_total"
_SAMPLE_NAMES = (_BUCKET_NAME, _TOKENS_NAME, RUNNING_NAME, WAITING_NAME)


class StationSample(NamedTuple):
    cumulative_buckets: Counter[float]
    """The number of gaps up to each bound in seconds."""
    token_count: int
    running_count: int
    waiting_count: int


class Increase(NamedTuple):
    start_time: float
    cumulative_buckets: Counter[float]
    token_count: int


def parse_sample(metrics_text: str) -> StationSample:
    lines = "\n".join(line for line in metrics_text.splitlines() if line.startswith(_SAMPLE_NAMES))
    samples = [sample for family in text_string_to_metric_families(lines) for sample in family.samples]
    values = {sample.name: int(sample.value) for sample in samples}
    buckets = {
        float(sample.labels["le"]): int(sample.value) for sample in samples if sample.name == _BUCKET_NAME
    }
    return StationSample(Counter(buckets), values[_TOKENS_NAME], values[RUNNING_NAME], values[WAITING_NAME])


async def scrape_stations(station_urls: Sequence[str]) -> dict[str, StationSample]:
    """Return the samples of the stations that respond, by URL."""
    samples: dict[str, StationSample] = {}

    async def scrape_station(url: str) -> None:
        try:
            async with (
                asyncio.timeout(SCRAPE_TIMEOUT_S),
                session.get(url + "/metrics", raise_for_status=True) as response,
            ):
                samples[url] = parse_sample(await response.text())
        except (aiohttp.ClientError, TimeoutError):
            pass  # A killed or paused station is reported by the cluster's status.

    async with aiohttp.ClientSession() as session:
        await asyncio.gather(*map(scrape_station, station_urls))
    return samples


def estimate_percentile(cumulative_buckets: Mapping[float, int], share: float) -> float | None:
    """Interpolate linearly within a bucket, as Prometheus does. Return None for an empty histogram."""
    rank = share * cumulative_buckets.get(math.inf, 0)
    lower_bound, lower_count = 0.0, 0
    for bound, count in sorted(cumulative_buckets.items()):
        if count >= rank > 0:
            fraction = (rank - lower_count) / (count - lower_count)
            return lower_bound if math.isinf(bound) else lower_bound + (bound - lower_bound) * fraction
        lower_bound, lower_count = bound, count
    return None


class TrafficWindow:
    def __init__(self) -> None:
        self._previous_samples: dict[str, tuple[float, StationSample]] = {}
        self._increases: list[Increase] = []

    def add_samples(self, time: float, samples: Mapping[str, StationSample]) -> dict[str, Any]:
        """Return the figures of all stations together over the last WINDOW_S emulated seconds."""
        for url, sample in samples.items():
            start_time, previous = self._previous_samples.get(url, (time, sample))
            self._previous_samples[url] = time, sample
            if sample.token_count < previous.token_count:  # The station restarted.
                previous = StationSample(Counter(), 0, 0, 0)
            buckets = sample.cumulative_buckets.copy()
            buckets.subtract(previous.cumulative_buckets)
            self._increases.append(Increase(start_time, buckets, sample.token_count - previous.token_count))
        self._increases = [entry for entry in self._increases if entry.start_time >= time - WINDOW_S]
        total_buckets: Counter[float] = Counter()
        for entry in self._increases:
            total_buckets.update(entry.cumulative_buckets)
        duration_s = time - min((entry.start_time for entry in self._increases), default=time)
        token_count = sum(entry.token_count for entry in self._increases)
        return {
            **{name: estimate_percentile(total_buckets, share) for name, share in PERCENTILES.items()},
            "tokens_per_s": token_count / duration_s if duration_s > 0 else None,
            "running_count": sum(sample.running_count for sample in samples.values()),
            "waiting_count": sum(sample.waiting_count for sample in samples.values()),
        }
