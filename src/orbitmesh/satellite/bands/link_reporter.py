"""Tells the scheduler which links have failed, and which neighbors are silent."""

from typing import Final

from orbitmesh.protocol.band_messages import LINK_REPORT_INTERVAL_S, LinkReport
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.network import Network

_START_DELAY_S: Final = 0.1
"""Every link counts as down until the driver has reported the live ones."""


class LinkReporter:
    """Both ends report a failed link, because one of them may be cut off.

    A report is repeated while it names a neighbor.
    """

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._neighbors = context.contact_plan.get_neighbors(environment.node_id)
        self._reported: tuple[tuple[int, ...], tuple[int, ...]] = ((), ())
        self._report_count = 0
        self._timer: Cancellable | None = None
        environment.call_at(environment.now + _START_DELAY_S, self._start_reports)

    def _start_reports(self) -> None:
        self._network.subscribe_link_changes(self._handle_link_change)
        self._report_links(is_repeat=False)

    def _handle_link_change(self, neighbor: int, _is_usable: bool) -> None:
        if neighbor in self._neighbors:
            # A snapshot's other links change in the same instant, and the report needs a route over them.
            self._environment.call_at(self._environment.now, self._report_links, False)

    def _report_links(self, is_repeat: bool) -> None:
        network, node_id, now = self._network, self._environment.node_id, self._environment.now
        plan = self._context.contact_plan
        failed = tuple(
            neighbor
            for neighbor in self._neighbors
            if not network.is_link_usable(neighbor) and plan.is_scheduled(node_id, neighbor, now)
        )
        state = (failed, tuple(filter(network.is_neighbor_silent, self._neighbors)))
        if state == self._reported and not is_repeat:
            return
        self._reported, self._report_count = state, self._report_count + 1 if is_repeat else 0
        # Repeats go to the second nearest station too, because the nearest may be down.
        stations = sorted(self._context.nodes.stations, key=network.get_route_delay)
        station = stations[self._report_count % min(2, len(stations))]
        network.send(station, LinkReport(node_id, now, *state), is_repeated=True)
        if self._timer:
            self._timer.cancel()
        self._timer = (
            self._environment.call_at(now + LINK_REPORT_INTERVAL_S, self._report_links, True)
            if any(state)
            else None
        )
