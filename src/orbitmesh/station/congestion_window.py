"""A limit on a station's running generations that follows the CPU load of the satellites' hosts."""

import math

from orbitmesh.protocol.data_messages import PrefillProgress, TokenReport
from orbitmesh.protocol.environment import MAX_LATENESS_S, Environment
from orbitmesh.routing.network import Network

UPDATE_INTERVAL_S = 1.0
MIN_SIZE = 3
MIN_GROWTH = 0.5
GROWTH_SHARE = 0.02
"""Per update. All stations grow at once, and the signal lags by a few updates."""


class CongestionWindow:
    """The hosts are congested while most reports come from late satellites.

    The window then closes, and afterwards grows slowly from the number of generations that survived.
    """

    def __init__(self, environment: Environment, network: Network) -> None:
        self._environment = environment
        self.is_congested = False
        self._size = math.inf
        self._late_majority = 0
        self._update_time = environment.now
        network.subscribe(TokenReport, self._record_report)
        network.subscribe(PrefillProgress, self._record_report)

    def has_room(self, running_count: int) -> bool:
        return running_count < MIN_SIZE or (running_count < self._size and not self.is_congested)

    def should_shed(self, running_count: int) -> bool:
        return self.is_congested and running_count > MIN_SIZE

    def update_size(self, running_count: int) -> None:
        now = self._environment.now
        if now - self._update_time < UPDATE_INTERVAL_S:
            return
        if self.is_congested:
            self._size = running_count
        self.is_congested = self._late_majority > 0
        self._size += max(MIN_GROWTH, GROWTH_SHARE * self._size)
        self._late_majority, self._update_time = 0, now

    def _record_report(self, _satellite: int, report: TokenReport | PrefillProgress) -> None:
        self._late_majority += 1 if report.lateness_s > MAX_LATENESS_S else -1
