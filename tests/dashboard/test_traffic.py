import math
from collections import Counter

import pytest

from orbitmesh.dashboard.traffic import WINDOW_S, StationSample, TrafficWindow, estimate_percentile


def create_sample(short_gap_count, long_gap_count):
    total_count = short_gap_count + long_gap_count
    return StationSample(
        Counter({0.5: 0, 1.0: short_gap_count, 2.0: total_count, math.inf: total_count}), total_count, 1, 0
    )


def test_percentiles_interpolate_within_a_bucket():
    buckets = create_sample(80, 20).cumulative_buckets
    assert estimate_percentile(buckets, 0.4) == pytest.approx(0.75)
    assert estimate_percentile(buckets, 0.99) == pytest.approx(1.95)
    assert estimate_percentile({1.0: 0, math.inf: 3}, 0.5) == 1.0
    assert estimate_percentile({1.0: 0, math.inf: 0}, 0.5) is None


def test_window_sums_stations_survives_a_restart_and_drops_old_gaps():
    window = TrafficWindow()
    window.add_samples(0.0, {"first": create_sample(0, 500), "second": create_sample(0, 500)})
    figures = window.add_samples(10.0, {"first": create_sample(30, 500), "second": create_sample(10, 0)})
    assert (figures["tokens_per_s"], figures["p50_s"], figures["running_count"]) == (4.0, 0.75, 2)
    figures = window.add_samples(WINDOW_S + 5, {"first": create_sample(30, 550)})
    assert (figures["tokens_per_s"], figures["p50_s"]) == (2.0, 1.5)
