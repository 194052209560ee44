"""Adapts a host's work to its CPU time: the more satellites wait for a core, the longer streams pause.

The pause is between two passes, where no timeout runs. Without it, tokens slow down by queueing inside the
passes, and the timeouts that this causes take the remaining CPU time (journal/cpu-shortage.md).
"""

import math

import numpy as np
from numpy.typing import NDArray

from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.protocol.timeouts import MAX_PAUSE_S

SAMPLE_INTERVAL_S = 0.1
OVERDUE_DELAY_S = MAX_LATENESS_S / 2
"""A satellite is overdue once its wake time has passed by this much."""
TARGET_OVERDUE_SHARE = 0.1
MIN_TARGET_OVERDUE_COUNT = 4
"""With so few, other programs have the cores, and a pause would free none."""
MAX_INCREASE_RATE = 2.0
MAX_DECREASE_RATE = 0.3
"""The pause changes per second by the binary logarithm of overdue_ratio, within these limits. A longer pause
takes longer to have an effect, so an increase is divided by 1 + pause_s."""
MIN_OUTPUT_S = -1.0
"""A punctual host's output sinks to this, so that the burst at a snapshot's link changes starts no pause."""
REPLY_WAIT_COUNT = 2
WAIT_QUANTILE = 0.9
REPLY_DELAY_DECAY_S = 1.0
MIN_REPLY_DELAY_S = 0.001
"""A request and its reply each wait as long as this quantile of the overdue satellites recently has."""


class PauseController:
    """An integral controller. It counts waiting satellites, because lateness also comes from other hosts."""

    def __init__(self) -> None:
        self.overdue_ratio = 0.0
        """The last sample's overdue satellites, as a multiple of their target."""
        self.reply_delay_s = 0.0
        self._output_s = MIN_OUTPUT_S

    @property
    def pause_s(self) -> float:
        return max(self._output_s, 0.0)

    def record_sample(self, delays_s: NDArray[np.float64], duration_s: float) -> None:
        """delays_s has the time since each satellite's wake time, and duration_s that since the last call."""
        target_count = max(TARGET_OVERDUE_SHARE * len(delays_s), MIN_TARGET_OVERDUE_COUNT)
        waits_s = delays_s[delays_s > OVERDUE_DELAY_S]
        self.overdue_ratio = len(waits_s) / target_count
        delay_s = self.reply_delay_s * math.exp(-duration_s / REPLY_DELAY_DECAY_S)
        if self.overdue_ratio > 1:
            delay_s = max(delay_s, REPLY_WAIT_COUNT * float(np.quantile(waits_s, WAIT_QUANTILE)))
        self.reply_delay_s = delay_s if delay_s >= MIN_REPLY_DELAY_S else 0.0
        rate = min(math.log2(max(self.overdue_ratio, 2**-MAX_DECREASE_RATE)), MAX_INCREASE_RATE)
        rate /= 1 + self.pause_s if rate > 0 else 1
        output_s = self._output_s + rate * duration_s
        self._output_s = min(max(output_s, MIN_OUTPUT_S), MAX_PAUSE_S)
