"""Floods the silent satellites to all nodes, so that routes lead around a lost region from their source.

Without it, each packet finds the region's edge one link at a time, with a route search at each
(journal/overload.md).
"""

from math import inf, nextafter
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, OutageNotice
from orbitmesh.routing.network import Network

NOTICE_LIFETIME_S: Final = 2.5 * LINK_REPORT_INTERVAL_S
_NO_NOTICE: Final = OutageNotice(-inf, frozenset())


class OutageNotices:
    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._notice = _NO_NOTICE
        self._expiry_timer: Cancellable | None = None
        network.subscribe(OutageNotice, self._handle_notice)
        network.subscribe_link_changes(self._handle_link_change)

    def announce_outage(self, satellites: frozenset[int]) -> None:
        """Start a flood at every station if satellites differs from the last notice, or that is old."""
        now = self._environment.now
        if satellites != self._notice.satellites or (
            satellites and now >= self._notice.time + LINK_REPORT_INTERVAL_S
        ):
            # The previous scheduler's clock may have been ahead.
            notice = OutageNotice(max(now, nextafter(self._notice.time, inf)), satellites)
            self._network.send_to_stations(notice)
            self._network.send_to_nodes(self._context.nodes.schedulers, notice)
            self._handle_notice(self._environment.node_id, notice)

    def _handle_notice(self, sender: int, notice: OutageNotice) -> None:
        environment, satellites = self._environment, self._context.nodes.satellites
        if not notice.time > self._notice.time:
            return
        if not all(key in satellites for key in notice.satellites):
            self._network.count_malformed_message()
            return
        self._apply_notice(notice)
        if self._expiry_timer:
            self._expiry_timer.cancel()
        self._expiry_timer = environment.call_at(
            environment.now + NOTICE_LIFETIME_S, self._apply_notice, _NO_NOTICE
        )
        for neighbor in self._network.list_usable_neighbors():
            if neighbor != sender and neighbor in satellites:
                self._network.send(neighbor, notice)

    def _handle_link_change(self, neighbor: int, is_usable: bool) -> None:
        """The flood has missed this link, which may lead into the lost region."""
        if is_usable and self._notice.satellites and neighbor in self._context.nodes.satellites:
            self._network.send(neighbor, self._notice)

    def _apply_notice(self, notice: OutageNotice) -> None:
        self._notice = notice
        # A satellite that has returned would otherwise avoid its neighbors, and have no route for its report.
        is_named = self._environment.node_id in notice.satellites
        self._network.avoid_satellites(frozenset() if is_named else notice.satellites)
