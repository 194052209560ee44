"""Lowers the CPU priority of a host's satellites while the host is saturated, and only then.

On a saturated host, a station with an equal share of CPU could not send tokens or errors in time. On any
other, a low priority only makes satellites wait behind other processes (journal/host-transport.md).
"""

import contextlib
import os
from collections import deque
from collections.abc import Collection

from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.runtime.host.lateness import Histogram, get_percentile_ms

SATURATED_NICENESS_INCREMENT = 12
WINDOW_INTERVAL_COUNT = 15
"""The host is saturated if one of this many intervals had a p99 lateness over MAX_LATENESS_S. The window is
longer than a snapshot, whose link changes can saturate a host for a fraction of a second."""


class SatellitePriority:
    """All satellites have one niceness. With one each, a late satellite would starve behind the others."""

    def __init__(self, histogram: Histogram) -> None:
        """histogram is the host's cumulative lateness."""
        self._base_niceness = os.getpriority(os.PRIO_PROCESS, 0)
        self._histogram = histogram
        self._were_intervals_late: deque[bool] = deque(maxlen=WINDOW_INTERVAL_COUNT)
        self._is_lowered = False

    def update_niceness(self, histogram: Histogram, pids: Collection[int]) -> None:
        """End an interval, and set the niceness of pids, which may include restarted satellites."""
        lateness_s = get_percentile_ms(histogram - self._histogram, 0.99) / 1000
        self._histogram = histogram
        self._were_intervals_late.append(lateness_s > MAX_LATENESS_S)
        if self._is_lowered and not any(self._were_intervals_late):
            # Without CAP_SYS_NICE or a sufficient RLIMIT_NICE, the priority stays low.
            with contextlib.suppress(PermissionError):
                set_niceness(pids, self._base_niceness)
                self._is_lowered = False
        if self._is_lowered or any(self._were_intervals_late):
            self._is_lowered = True
            set_niceness(pids, self._base_niceness + SATURATED_NICENESS_INCREMENT)


def set_niceness(pids: Collection[int], niceness: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, pid, niceness)
