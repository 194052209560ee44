"""When a satellite reports, and to which station."""

import math
from collections.abc import Callable

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import REPORT_INTERVAL_S, ReportRequest, SatelliteReport
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.network import Network

MIN_UPDATE_INTERVAL_S = 0.25
REPLY_TIMEOUT_S = 1.0


class Reporter:
    """Sends reports periodically, on a station's request, and whenever the inventory needs an update.

    create_report takes the value of SatelliteReport.is_reply_expected.
    """

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        create_report: Callable[[bool], SatelliteReport],
    ) -> None:
        self._environment = environment
        self._stations = context.nodes.stations
        self._network = network
        self._create_report = create_report
        self._update_timer: Cancellable | None = None
        self._last_update_time = -math.inf
        self._attempt_count = 0
        network.subscribe(ReportRequest, self._handle_request)
        first_time = environment.now + REPORT_INTERVAL_S * environment.random.random()
        environment.call_at(first_time, self._send_periodic_report)

    def request_update(self) -> None:
        """Report soon, and repeat to other stations, nearest first, until confirm_update is called."""
        if self._update_timer is None:
            time = max(self._environment.now, self._last_update_time + MIN_UPDATE_INTERVAL_S)
            self._update_timer = self._environment.call_at(time, self._send_update_request)

    def confirm_update(self) -> None:
        if self._update_timer:
            self._update_timer.cancel()
        self._update_timer = None
        self._attempt_count = 0

    def _send_update_request(self) -> None:
        now = self._last_update_time = self._environment.now
        if self._send_report(self._attempt_count, is_reply_expected=True):
            self._attempt_count += 1
        timeout_s = min(REPLY_TIMEOUT_S * max(1, self._attempt_count), REPORT_INTERVAL_S)
        self._update_timer = self._environment.call_at(now + timeout_s, self._send_update_request)

    def _send_periodic_report(self) -> None:
        self._send_report(0, is_reply_expected=False)
        self._environment.call_at(self._environment.now + REPORT_INTERVAL_S, self._send_periodic_report)

    def _send_report(self, station_rank: int, is_reply_expected: bool) -> bool:
        """Report to the reachable station with that rank by route delay. Return False if there is none."""
        report = self._create_report(is_reply_expected)
        delays = sorted((self._network.get_route_delay(station), station) for station in self._stations)
        stations = [station for delay, station in delays if delay < math.inf]
        if stations:
            self._network.send(stations[station_rank % len(stations)], report)
        return bool(stations)

    def _handle_request(self, station: int, request: ReportRequest) -> None:
        self._network.send(station, self._create_report(False))
