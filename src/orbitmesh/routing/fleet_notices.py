"""Floods each change of the dead satellites from the stations, so that all routes use the running ones."""

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.link_messages import FleetNotice
from orbitmesh.routing.network import Network


class FleetNotices:
    """A node starts with the scenario's dead satellites, and adopts any notice with a higher revision."""

    def __init__(self, context: NodeContext, network: Network) -> None:
        self._satellites = context.nodes.satellites
        self._network = network
        self.notice = FleetNotice(0, context.nodes.dead_satellites)
        network.subscribe(FleetNotice, self.handle_notice)
        network.subscribe_link_changes(self._handle_link_change)

    def handle_notice(self, sender: int, notice: FleetNotice) -> None:
        if notice.revision <= self.notice.revision:
            return
        if not all(key in self._satellites for key in notice.dead_satellites):
            self._network.count_malformed_message()
            return
        self.notice = notice
        self._network.set_dead_satellites(notice.dead_satellites)
        for neighbor in self._network.list_usable_neighbors():
            if neighbor != sender:
                self.send_notice(neighbor)

    def send_notice(self, node: int, known_revision: int = 0) -> None:
        """Do nothing unless node is a running satellite, and this node has more than known_revision."""
        notice = self.notice
        if (
            notice.revision > known_revision
            and node in self._satellites
            and node not in notice.dead_satellites
        ):
            self._network.send(node, notice)

    def _handle_link_change(self, neighbor: int, is_usable: bool) -> None:
        """The flood has missed this link, or the neighbor has restarted."""
        if is_usable:
            self.send_notice(neighbor)
