"""The niceness of satellites, which follows the host's lateness."""

import os

import numpy as np
import pytest

from orbitmesh.runtime.lateness import BIN_COUNT
from orbitmesh.runtime.priorities import SatellitePriority

PUNCTUAL_BIN, LATE_BIN = 10, 200


@pytest.mark.parametrize(("is_privileged", "final_niceness"), [(True, 3), (False, 15)])
def test_satellites_yield_only_to_sustained_saturation(monkeypatch, is_privileged, final_niceness):
    niceness = {1: 3, 2: 3}

    def set_priority(_, pid, value):
        if pid not in niceness:
            raise ProcessLookupError
        if value < niceness[pid] and not is_privileged:
            raise PermissionError
        niceness[pid] = value

    monkeypatch.setattr(os, "getpriority", lambda *_: 3)
    monkeypatch.setattr(os, "setpriority", set_priority)
    histogram = np.zeros(BIN_COUNT, np.int64)
    priority = SatellitePriority(histogram.copy())

    def run_intervals(*late_percentages):
        for percentage in late_percentages:
            histogram[[LATE_BIN, PUNCTUAL_BIN]] += percentage, 100 - percentage
            priority.update_niceness(histogram.copy(), [99, 1, 2])
        return list(niceness.values())

    assert run_intervals(100, 0, 40, 40, 40, 100) == [3, 3]
    assert run_intervals(60) == [15, 15]
    niceness[1] = 3  # A restarted satellite.
    assert run_intervals(0) == [15, 15]
    assert run_intervals(0) == [final_niceness] * 2
