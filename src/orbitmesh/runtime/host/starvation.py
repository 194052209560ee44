"""Decides when a host is starved of CPU, so that the schedulers count its satellites as lost.

Its lateness ends with its work, so only a trial shows whether it has recovered (journal/slow-hosts.md).
"""

from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.runtime.host.lateness import Histogram, get_percentile_ms

STARVED_LATENESS_S = 4 * MAX_LATENESS_S
"""With less, the host's satellites still serve their streams better than a failover would."""
LATE_INTERVAL_COUNT = 3
"""A host is starved once its late intervals exceed the others by this many. One pause is no starvation."""
MIN_HOLD_INTERVAL_COUNT = 30
MAX_HOLD_INTERVAL_COUNT = 480
"""It stays so for a hold time after its last late interval. Each starvation doubles the next hold time, and
MAX_HOLD_INTERVAL_COUNT intervals without one reset it."""


class StarvationDetector:
    """An interval is late by its median event, because frames from a late neighbor count as late events."""

    def __init__(self, histogram: Histogram) -> None:
        """histogram is the host's cumulative lateness."""
        self.is_starved = False
        self._histogram = histogram
        self._late_count = 0
        self._hold_count = MIN_HOLD_INTERVAL_COUNT
        self._on_time_count = 0
        """The intervals since is_late was last true."""

    @property
    def is_late(self) -> bool:
        return self._late_count == LATE_INTERVAL_COUNT

    def end_interval(self, histogram: Histogram) -> bool:
        """Return whether is_starved or is_late has changed."""
        is_late = get_percentile_ms(histogram - self._histogram, 0.5) / 1000 > STARVED_LATENESS_S
        self._histogram, previous = histogram, (self.is_starved, self.is_late)
        self._late_count = min(max(self._late_count + (1 if is_late else -1), 0), LATE_INTERVAL_COUNT)
        self._on_time_count += 1
        if self.is_late:
            self.is_starved, self._on_time_count = True, 0
        elif self.is_starved and self._on_time_count >= self._hold_count:
            self.is_starved, self._on_time_count = False, 0
            self._hold_count = min(2 * self._hold_count, MAX_HOLD_INTERVAL_COUNT)
        elif not self.is_starved and self._on_time_count >= MAX_HOLD_INTERVAL_COUNT:
            self._hold_count = MIN_HOLD_INTERVAL_COUNT
        return (self.is_starved, self.is_late) != previous
