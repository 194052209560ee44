"""The health and traffic that GET /status adds on request."""

import asyncio
from collections import Counter
from typing import Any

from orbitmesh.dashboard.service_state import get_service_state
from orbitmesh.dashboard.traffic import PERCENTILES, TrafficWindow, estimate_percentile, scrape_stations
from orbitmesh.runtime.launcher.cluster import Cluster

SAMPLE_DURATION_S = 1.0


async def measure_service(cluster: Cluster, status: dict[str, Any]) -> dict[str, Any]:
    """Scrape the stations twice, so that nothing needs to be sampled while nobody asks."""
    window, urls = TrafficWindow(), status["station_urls"]
    window.add_samples(cluster.get_time(), await scrape_stations(urls))
    await asyncio.sleep(SAMPLE_DURATION_S)
    time, samples = cluster.get_time(), await scrape_stations(urls)
    buckets: Counter[float] = Counter()
    for sample in samples.values():
        buckets.update(sample.cumulative_buckets)
    labels = {node["name"]: node["name"] for node in status["nodes"]}
    return {
        "service": get_service_state(status, labels, len(samples)),
        "traffic": window.add_samples(time, samples),
        "itl_since_start": {name: estimate_percentile(buckets, share) for name, share in PERCENTILES.items()},
    }
