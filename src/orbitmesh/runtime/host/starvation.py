"""Decides when a host is starved of CPU, so that the schedulers take work and routes from its satellites.

Its lateness ends with that work, so only a trial shows whether it has recovered (journal/slow-hosts.md).
"""

from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.runtime.host.lateness import Histogram, get_percentile_ms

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
        """The intervals since _late_count was last at its limit."""

    def end_interval(self, histogram: Histogram) -> bool:
        """Return whether is_starved has changed."""
        is_late = get_percentile_ms(histogram - self._histogram, 0.5) / 1000 > MAX_LATENESS_S
        self._histogram, was_starved = histogram, self.is_starved
        self._late_count = min(max(self._late_count + (1 if is_late else -1), 0), LATE_INTERVAL_COUNT)
        self._on_time_count += 1
        if self._late_count == LATE_INTERVAL_COUNT:
            self.is_starved, self._on_time_count = True, 0
        elif self.is_starved and self._on_time_count >= self._hold_count:
            self.is_starved, self._on_time_count = False, 0
            self._hold_count = min(2 * self._hold_count, MAX_HOLD_INTERVAL_COUNT)
        elif not self.is_starved and self._on_time_count >= MAX_HOLD_INTERVAL_COUNT:
            self._hold_count = MIN_HOLD_INTERVAL_COUNT
        return self.is_starved != was_starved
