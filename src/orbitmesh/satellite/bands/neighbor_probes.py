"""Finds the extent of a failure. The link layer notices a silent neighbor only when it sends to it."""

from math import inf
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment, is_host_saturated
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.routing.network import Network

PROBE_HOP_COUNT: Final = 5
"""Reaches around one silent satellite to all holders of its lane."""
PROBE_INTERVAL_S: Final = 1.0
"""Within this time, a satellite forwards another probe only if that one travels further."""


class NeighborProbes:
    """Each silent satellite that a flood finds starts another, so the floods follow a lost region's edge."""

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._network = network
        self._neighbors = context.contact_plan.get_neighbors(environment.node_id)
        self._probe_time = -inf
        self._hop_count = 0
        network.subscribe(NeighborProbe, self._handle_probe)
        network.subscribe_link_changes(self._handle_link_change)

    def _list_live_neighbors(self) -> list[int]:
        return [key for key in self._neighbors if key not in self._network.dead_satellites]

    def _handle_link_change(self, neighbor: int, _is_usable: bool) -> None:
        if neighbor in self._list_live_neighbors() and self._network.is_neighbor_silent(neighbor):
            self._send_probes(neighbor, PROBE_HOP_COUNT)

    def _handle_probe(self, sender: int, probe: NeighborProbe) -> None:
        self._send_probes(sender, min(probe.remaining_hop_count, PROBE_HOP_COUNT))

    def _send_probes(self, origin: int, hop_count: int) -> None:
        now = self._environment.now
        if now > self._probe_time + PROBE_INTERVAL_S:
            self._hop_count = 0
        # On a saturated host live neighbors look silent, and probes would add to its load.
        if hop_count <= self._hop_count or is_host_saturated(self._environment):
            return
        self._probe_time, self._hop_count = now, hop_count
        for neighbor in self._list_live_neighbors():
            if neighbor != origin and self._network.is_link_usable(neighbor):
                self._network.send(neighbor, NeighborProbe(hop_count - 1))
