"""How long after its emulated time each event ran, as a logarithmic histogram."""

import math
from collections import deque
from typing import Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.pointers import view_memory

LATENESS_UNIT_S: Final = 50e-6
BINS_PER_OCTAVE: Final = 16
BIN_COUNT: Final = 256
"""Lateness x goes to bin floor(BINS_PER_OCTAVE * log2(1 + x / LATENESS_UNIT_S)), or to the last bin."""
LATENESS_WEIGHT: Final = 0.05
"""The weight of each event in Environment.lateness_s."""
MAX_LATENESS_SAMPLE_S: Final = 0.25
"""Limits what one paused event adds to Environment.lateness_s."""
MAX_SAMPLE_COUNT = 4 * 3600

Histogram = NDArray[np.int64]


@compile_cached
def find_lateness_bin(lateness_s: float) -> int:
    return min(int(BINS_PER_OCTAVE * math.log2(1.0 + max(lateness_s, 0.0) / LATENESS_UNIT_S)), BIN_COUNT - 1)


@compile_cached
def count_lateness(histogram_address: int, lateness_s: float) -> None:
    view_memory(histogram_address, BIN_COUNT, np.int64)[find_lateness_bin(lateness_s)] += 1


@compile_cached
def update_average_lateness(average_s: float, lateness_s: float) -> float:
    return average_s + LATENESS_WEIGHT * (min(lateness_s, MAX_LATENESS_SAMPLE_S) - average_s)


@compile_cached
def record_lateness(histogram_address: int, average_s: float, lateness_s: float) -> float:
    """Count an event, and return the new moving average."""
    count_lateness(histogram_address, lateness_s)
    return update_average_lateness(average_s, lateness_s)


def get_percentile_ms(histogram: Histogram, share: float) -> float:
    """Return the upper edge of the bin that holds the given quantile, or 0 without events."""
    cumulative_counts = np.cumsum(histogram)
    if cumulative_counts[-1] == 0:
        return 0.0
    index = int(np.searchsorted(cumulative_counts, share * cumulative_counts[-1]))
    return float(1000 * LATENESS_UNIT_S * (2 ** ((index + 1) / BINS_PER_OCTAVE) - 1))


class LatenessHistory:
    """Samples of the cluster's cumulative histogram, from which any recent interval can be read."""

    def __init__(self) -> None:
        self._total = np.zeros(BIN_COUNT, np.int64)
        self._host_histograms: dict[str, Histogram] = {}
        self._samples: deque[tuple[float, Histogram]] = deque(maxlen=MAX_SAMPLE_COUNT)

    def update_host(self, launch_id: str, histogram: Histogram) -> None:
        """Add the growth of one launcher's cumulative histogram since its previous update."""
        self._total = self._total + histogram - self._host_histograms.get(launch_id, histogram)
        self._host_histograms[launch_id] = histogram

    def add_sample(self, time: float) -> None:
        self._samples.append((time, self._total))

    def get_histogram(self, start_time: float | None) -> Histogram:
        """Return the events since the last sample at or before start_time, or else all events."""
        if start_time is not None:
            for time, sample in reversed(self._samples):
                if time <= start_time:
                    return self._total - sample
        return self._total
