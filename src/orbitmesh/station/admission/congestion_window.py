"""A limit on a station's running generations that follows the CPU load of the satellites' hosts."""

import math
from statistics import median_low

from orbitmesh.protocol.environment import MAX_LATENESS_S, Environment
from orbitmesh.protocol.run_messages import PrefillProgress, TokenReport
from orbitmesh.routing.network import Network

UPDATE_INTERVAL_S = 1.0
MIN_SIZE = 3
MIN_GROWTH = 0.5
GROWTH_SHARE = 0.02
"""Per update. All stations grow at once, and the signal lags by a few updates."""
ROUND_TRIP_EVENT_COUNT = 30
"""A request and its reply wait for about this many late satellites."""
MAX_HOST_DELAY_S = 2.5
MAX_REPLY_DELAY_S = 0.5
"""With more on each hop of its own host, the station would learn of the congestion after its timeouts."""
MAX_OPEN_PAUSE_S = 0.2
"""With a longer pause between tokens, no new stream is admitted."""
STALL_COST_S = 1.0
STALL_BURST_S = 20.0
"""Each stall without a reported loss adds the former to a backlog, which drains in real time. Its excess over
the latter is congestion: late relays delay reports without making their senders late."""
LIMITING_UPDATE_COUNT = 3
"""Fewer congested updates, as after one pause of the hosts, only suspend admission while they last."""
LIMIT_DURATION_FACTOR = 5
"""The size is unlimited again after this many uncongested updates for each congested one."""
PERSISTENT_UPDATE_COUNT = 10
DECREASE_FACTOR = 0.8
"""After that many congested updates, the window is this share of the running generations."""
AVERAGE_WEIGHT = UPDATE_INTERVAL_S / 30
MAX_AVERAGED_LATENESS_S = 2 * MAX_LATENESS_S
"""The weight of an update in average_lateness_s, and the limit of its sample. One pause of the hosts then
adds little, and a short calm after an overload does not admit a whole backlog of prompts at once."""


class CongestionWindow:
    """The hosts are congested while most reports come from late satellites, or many reports are overdue.

    The window then closes. If that lasts, it afterwards grows slowly from the generations that survived.
    Silence does not end congestion while a generation runs, because saturated hosts may deliver no report.
    """

    def __init__(self, environment: Environment, network: Network) -> None:
        self._environment = environment
        self.host_delay_s = 0.0
        """The time by which congestion delays a reply. Earlier retries would add to the congestion."""
        self.average_lateness_s = 0.0
        self._size = math.inf
        self._congested_count = 0
        """Recent congested updates, less the others."""
        self._limited_update_count = 0
        self._lateness_s = 0.0
        """The median of the last update that had reports."""
        self._lateness_samples: list[float] = []
        self.pause_s = 0.0
        """The median of the last update that had tokens."""
        self._pause_samples: list[float] = []
        self._backlog_end_time = -math.inf
        self._update_time = environment.now
        network.subscribe(TokenReport, self._record_report)
        network.subscribe(PrefillProgress, self._record_report)

    @property
    def is_congested(self) -> bool:
        return self.host_delay_s > 0

    @property
    def is_closed(self) -> bool:
        """Hosts that pause their streams are on time, but have no CPU time for further ones."""
        return self.is_congested or self.pause_s > MAX_OPEN_PAUSE_S

    @property
    def is_recently_congested(self) -> bool:
        """Stays true for about as long as the congestion lasted, because it often returns."""
        return self.is_closed or self._congested_count > 0

    def get_load(self) -> float:
        """Return the hosts' lateness as a share of that at which they are congested."""
        return max(
            self._lateness_s / MAX_LATENESS_S, self.average_lateness_s / MAX_LATENESS_S, self.is_closed
        )

    def has_room(self, running_count: int, is_resume: bool = False) -> bool:
        """A resume was admitted before, and only congestion holds it back."""
        if running_count < MIN_SIZE:
            return True
        return not self.is_congested if is_resume else running_count < self._size and not self.is_closed

    def should_shed(self, running_count: int) -> bool:
        return self.is_congested and running_count > MIN_SIZE

    def record_stall(self) -> None:
        """Call once for each token, prefill or copy that is overdue without a reported loss."""
        now = self._environment.now
        end_time = max(self._backlog_end_time, now) + STALL_COST_S
        self._backlog_end_time = min(end_time, now + STALL_BURST_S + MAX_HOST_DELAY_S)
        self.host_delay_s = max(self.host_delay_s, self._backlog_end_time - now - STALL_BURST_S)

    def update_size(self, running_count: int) -> None:
        now = self._environment.now
        if now - self._update_time < UPDATE_INTERVAL_S:
            return
        count = self._congested_count + (1 if self.is_closed else -1)
        self._congested_count = min(max(count, 0), PERSISTENT_UPDATE_COUNT)
        change = LIMIT_DURATION_FACTOR if self.is_closed else -1
        self._limited_update_count = max(self._limited_update_count + change, 0)
        if not self._limited_update_count:
            self._size = math.inf
        elif self.is_closed and count >= LIMITING_UPDATE_COUNT:
            self._size = running_count * (DECREASE_FACTOR if count >= PERSISTENT_UPDATE_COUNT else 1)
        if self._lateness_samples or not running_count:
            self._lateness_s = median_low(self._lateness_samples or [0.0])
        if self._pause_samples or not running_count:
            self.pause_s = median_low(self._pause_samples or [0.0])
        excess_s = max(self._lateness_s - MAX_LATENESS_S, 0.0)
        delay_s = max(ROUND_TRIP_EVENT_COUNT * excess_s, self._backlog_end_time - now - STALL_BURST_S)
        is_host_saturated = self._environment.reply_delay_s > MAX_REPLY_DELAY_S
        self.host_delay_s = MAX_HOST_DELAY_S if is_host_saturated else min(delay_s, MAX_HOST_DELAY_S)
        sample_s = min(self._lateness_s, MAX_AVERAGED_LATENESS_S)
        self.average_lateness_s += AVERAGE_WEIGHT * (sample_s - self.average_lateness_s)
        self._size += max(MIN_GROWTH, GROWTH_SHARE * self._size)
        self._lateness_samples, self._pause_samples, self._update_time = [], [], now

    def _record_report(self, _satellite: int, report: TokenReport | PrefillProgress) -> None:
        self._lateness_samples.append(report.lateness_s)
        if isinstance(report, TokenReport):
            self._pause_samples.append(report.pause_s)
