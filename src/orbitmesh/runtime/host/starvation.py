"""Decides when a host is starved of CPU, so that the schedulers count its satellites as lost.

Its lateness ends with its work, so only a trial shows whether it has recovered (journal/slow-hosts.md).
"""

from orbitmesh.runtime.host.cpu_shortage import PauseController

LATE_RATIO = 0.75
"""A host is late from this overdue_ratio, which is just below the one at which its streams pause."""
LONG_PAUSE_S = 0.25
LONG_PAUSE_LATE_RATIO = 0.25
"""The ratio with such a pause, which lowers it. With less, the pause remains from an earlier shortage."""
LATE_DURATION_S = 3.0
"""A host is starved once its late time exceeds its other time by this much. One stop is no starvation."""
MIN_HOLD_S = 30.0
MAX_HOLD_S = 480.0
"""It stays so for a hold time after it was last late. Each starvation doubles the next hold time, and
MAX_HOLD_S without one reset it."""


class StarvationDetector:
    def __init__(self) -> None:
        self.is_starved = False
        self.is_late = False
        self._late_s = 0.0
        self._hold_s = MIN_HOLD_S
        self._on_time_s = 0.0
        """The time since is_late was last true."""

    def record_sample(self, controller: PauseController, duration_s: float) -> bool:
        """Call after each of controller's samples. Return whether is_starved or is_late has changed."""
        previous = self.is_starved, self.is_late
        has_long_pause = controller.pause_s >= LONG_PAUSE_S
        is_late = controller.overdue_ratio >= (LONG_PAUSE_LATE_RATIO if has_long_pause else LATE_RATIO)
        self._late_s = min(max(self._late_s + (duration_s if is_late else -duration_s), 0.0), LATE_DURATION_S)
        self.is_late = self._late_s == LATE_DURATION_S or (self.is_late and self._late_s > 0)
        self._on_time_s += duration_s
        if self.is_late:
            self.is_starved, self._on_time_s = True, 0.0
        elif self.is_starved and self._on_time_s >= self._hold_s:
            self.is_starved, self._on_time_s = False, 0.0
            self._hold_s = min(2 * self._hold_s, MAX_HOLD_S)
        elif not self.is_starved and self._on_time_s >= MAX_HOLD_S:
            self._hold_s = MIN_HOLD_S
        return (self.is_starved, self.is_late) != previous
