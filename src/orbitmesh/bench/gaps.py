"""The gaps between consecutive tokens of a history's streams, as arrays."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitmesh.bench.history import History


@dataclass(frozen=True)
class Gaps:
    """Parallel arrays with one element per gap."""

    ends_s: NDArray[np.float64]
    durations_ms: NDArray[np.float64]
    request_indexes: NDArray[np.int64]
    is_open: NDArray[np.bool_]
    """True if no token followed: the gap lasted until the run ended or the client gave up."""


def collect_gaps(history: History) -> Gaps:
    """Return the gaps that end after the warm-up, including open gaps and gaps across a resume."""
    times = [
        np.array(request.arrival_times_s + [request.ended_s] * (request.outcome != "completed"))
        for request in history.requests
    ]
    gap_counts = np.array([max(0, len(request_times) - 1) for request_times in times], dtype=np.int64)
    ends_s = np.concatenate([np.empty(0), *(request_times[1:] for request_times in times)])
    durations_ms = np.concatenate([np.empty(0), *map(np.diff, times)]) * 1000
    is_incomplete = np.array([request.outcome != "completed" for request in history.requests], dtype=bool)
    is_open = np.zeros(len(ends_s), dtype=bool)
    is_open[np.cumsum(gap_counts)[is_incomplete & (gap_counts > 0)] - 1] = True
    request_indexes = np.repeat(np.arange(len(times)), gap_counts)
    mask = ends_s > history.workload.warmup_s
    return Gaps(ends_s[mask], durations_ms[mask], request_indexes[mask], is_open[mask])


def compute_percentile(values: NDArray[np.float64], percent: float) -> float | None:
    """Return the nearest-rank percentile, or None if values is empty."""
    if not len(values):
        return None
    return round(float(np.percentile(values, percent, method="inverted_cdf")), 3)
