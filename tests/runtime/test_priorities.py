"""The niceness of satellites, which follows the host's lateness."""

import os

import numpy as np
import pytest

from orbitmesh.runtime.host.lateness import BIN_COUNT
from orbitmesh.runtime.launcher.priorities import WINDOW_INTERVAL_COUNT, SatellitePriority

PUNCTUAL_BIN, DELAYED_BIN, LATE_BIN = 10, 110, 140  # 0.03, 6 and 22 ms.


@pytest.mark.parametrize(("is_privileged", "final_niceness"), [(True, 3), (False, 15)])
def test_satellites_yield_until_the_host_has_recovered(monkeypatch, is_privileged, final_niceness):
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

    def run_intervals(*tail_bins):
        for tail_bin in tail_bins:
            histogram[PUNCTUAL_BIN] += 95
            histogram[tail_bin] += 5
            priority.update_niceness(histogram.copy(), [99, 1, 2])
        return list(niceness.values())

    assert run_intervals(PUNCTUAL_BIN, DELAYED_BIN, DELAYED_BIN) == [3, 3]
    assert run_intervals(LATE_BIN) == [15, 15]
    niceness[1] = 3  # A restarted satellite.
    assert run_intervals(LATE_BIN, *[PUNCTUAL_BIN] * (WINDOW_INTERVAL_COUNT - 1)) == [15, 15]
    assert run_intervals(PUNCTUAL_BIN) == [final_niceness] * 2
