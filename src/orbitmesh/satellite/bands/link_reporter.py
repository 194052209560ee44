"""Tells the scheduler and the neighbors of failed links, and the scheduler of why not to use satellites."""

import math
from functools import partial
from typing import Final

from orbitmesh.orbit.interval_links import get_node_phase
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import ROUTE_HOP_COUNT, Cancellable, Environment, is_host_saturated
from orbitmesh.protocol.link_messages import (
    LINK_REPORT_INTERVAL_S,
    LinkNotice,
    LinkReport,
    LinkReportAcknowledgement,
    Starvation,
)
from orbitmesh.routing.network import Network
from orbitmesh.satellite.weights.inventory import Inventory

_START_DELAY_S: Final = 0.1
"""Every link counts as down until the driver has reported the live ones."""
ACKNOWLEDGEMENT_TIMEOUT_S: Final = 1.0
"""It is twice the last round trip if that is longer, so that a saturated host gets no extra reports."""
STATION_BACKOFF_S: Final = 30.0
"""A station that has not acknowledged a report is the last choice for this long."""
RETRY_STATION_COUNT: Final = 3
"""After a timeout, a report of a silence goes to this many stations, because several may be lost too."""
REPEAT_SPREAD: Final = 0.2
"""Repeats are early by up to this share of their interval, so that those of one snapshot are spread."""


class LinkReporter:
    """Both ends report a failed link, because one of them may be cut off.

    A report goes to one station after another until one acknowledges it, and is repeated while it names a
    neighbor, or the satellite is starved or lacks weights.
    """

    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, inventory: Inventory
    ) -> None:
        self._inventory = inventory
        self._environment = environment
        self._context = context
        self._network = network
        self._neighbors = context.contact_plan.get_neighbors(environment.node_id)
        self._reported: tuple[tuple[int, ...], tuple[int, ...], Starvation | None, bool] = (
            (),
            (),
            None,
            False,
        )
        self._report_time = -math.inf
        self._timeout_s = ACKNOWLEDGEMENT_TIMEOUT_S
        self._timeout_times: dict[int, float] = {}
        """By station, when it last failed to acknowledge a report."""
        self._notices: dict[int, tuple[int, ...]] = {}
        """By neighbor, the failed_neighbors of its last LinkNotice."""
        self._timer: Cancellable | None = None
        network.subscribe(LinkReportAcknowledgement, self._handle_acknowledgement)
        environment.call_at(environment.now + _START_DELAY_S, self._start_reports)

    def _start_reports(self) -> None:
        self._network.subscribe_link_changes(self._handle_link_change)
        self._environment.handle_starvation_change = partial(self._report_links, False)
        self._inventory.readiness_handlers.append(partial(self._report_links, False))
        self._follow_schedule()

    def _follow_schedule(self) -> None:
        """A link that is down when its contact starts causes no link change."""
        self._report_links(is_repeat=False)
        environment = self._environment
        time = self._context.contact_plan.get_next_neighbor_change(environment.node_id, environment.now)
        if time < math.inf:
            environment.call_at(time + _START_DELAY_S, self._follow_schedule)

    def _handle_link_change(self, neighbor: int, _is_usable: bool) -> None:
        if neighbor in self._neighbors:
            # A snapshot's other links change in the same instant, and the report needs a route over them.
            self._environment.call_at(self._environment.now, self._report_links, False)

    def _report_links(self, is_repeat: bool, has_timed_out: bool = False) -> None:
        network, node_id, now = self._network, self._environment.node_id, self._environment.now
        plan = self._context.contact_plan
        neighbors = [key for key in self._neighbors if key not in network.dead_satellites]
        failed = tuple(
            neighbor
            for neighbor in neighbors
            if not network.is_link_usable(neighbor) and plan.is_scheduled(node_id, neighbor, now)
        )
        silent = tuple(filter(network.is_neighbor_silent, neighbors))
        state = (failed, silent, self._environment.starvation, self._inventory.lacks_weights)
        if state == self._reported and not is_repeat:
            return
        if failed != self._reported[0]:
            self._send_notices(failed)
        # A repeat can be due in the instant of a change, and its route can be the slower one.
        self._reported, self._report_time = state, max(now, math.nextafter(self._report_time, math.inf))
        is_urgent = has_timed_out and silent and not is_host_saturated(self._environment)
        stations = self._rank_stations(now)[: RETRY_STATION_COUNT if is_urgent else 1]
        for station in stations:
            network.send(station, LinkReport(node_id, self._report_time, *state), is_repeated=True)
        self._cancel_timer()
        # Stations have no route to a satellite that counts as lost.
        timeout_s = math.inf if self._environment.starvation else self._timeout_s
        timeout_s = min(timeout_s + ROUTE_HOP_COUNT * self._environment.reply_delay_s, LINK_REPORT_INTERVAL_S)
        self._timer = self._environment.call_at(now + timeout_s, self._handle_timeout, stations)

    def _send_notices(self, failed: tuple[int, ...]) -> None:
        """Only the adjacent members of the ring forward states, and only those of the band's other rings."""
        node_id, plans = self._environment.node_id, self._inventory.get_ready_plans()
        if not plans or node_id not in (rings := plans[-1].stage_indexes):
            return
        failed = tuple(key for key in failed if rings.get(key, rings[node_id]) != rings[node_id])
        for neighbor in filter(self._network.is_link_usable, self._neighbors):
            if rings.get(neighbor) == rings[node_id] and failed != self._notices.get(neighbor, ()):
                self._notices[neighbor] = failed
                self._network.send(neighbor, LinkNotice(failed))

    def _rank_stations(self, now: float) -> list[int]:
        """Return first the nearest without a recent timeout."""
        get_delay, stations = self._network.get_route_delay, self._context.nodes.stations
        times = {key: time for key, time in self._timeout_times.items() if now < time + STATION_BACKOFF_S}
        return sorted(stations, key=lambda key: (times.get(key, -math.inf), get_delay(key)))

    def _handle_timeout(self, stations: list[int]) -> None:
        self._timeout_times.update(dict.fromkeys(stations, self._environment.now))
        self._report_links(is_repeat=True, has_timed_out=True)

    def _handle_acknowledgement(self, station: int, message: LinkReportAcknowledgement) -> None:
        self._timeout_times.pop(station, None)
        round_trip_s = self._environment.now - message.time
        self._timeout_s = min(max(2 * round_trip_s, ACKNOWLEDGEMENT_TIMEOUT_S), LINK_REPORT_INTERVAL_S)
        if message.time >= self._report_time:
            self._cancel_timer()
            if any(self._reported):
                share = 1 - REPEAT_SPREAD * get_node_phase(self._environment.node_id)
                time = max(self._report_time + share * LINK_REPORT_INTERVAL_S, self._environment.now)
                self._timer = self._environment.call_at(time, self._report_links, True)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None
