"""The choice of each packet's next link."""

from collections import deque
from collections.abc import Callable
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet, get_link_key
from orbitmesh.routing.link import Link
from orbitmesh.routing.relay import CONGESTED_PACKET_COUNT, MAX_FAILED_LINKS
from orbitmesh.routing.routes import BUCKET_S, SHORT_BUCKET_S, RouteTable

SILENCE_HOP_DIVISOR: Final = 4
"""A reroute from a silent neighbor uses up this fraction of the hop limit. The packet may have arrived
there, and copies that could be copied without bound would keep a saturated host saturated."""
MAX_RETURN_HOP_COUNT: Final = 8
MAX_BYPASSED_LINKS: Final = 8
"""A multipath packet with this many failed links waits in a congested queue. It would only add load."""
MAX_HELD_PACKETS: Final = 256
HOLD_TIMEOUT_S: Final = 0.5


class Forwarder:
    """Follows a packet's source route, replaces it when its next link is unusable, or holds the packet."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        usable_links: dict[int, Link],
        is_neighbor_silent: Callable[[int], bool],
        counters: RoutingCounters,
    ) -> None:
        self._environment = environment
        self._usable_links = usable_links
        self._is_neighbor_silent = is_neighbor_silent
        self._counters = counters
        self._stations = context.nodes.stations
        self.routes = RouteTable(
            context.nodes.get_station(environment.node_id),
            context.contact_plan,
            context.nodes.dead_satellites,
        )
        shell = context.scenario.constellation
        self.max_hop_count: int = 2 * (shell.plane_count + shell.satellites_per_plane) + 16
        self._held_packets: deque[tuple[float, Packet]] = deque()
        """(expiry time, packet), oldest first."""
        self._has_hold_timer = False

    @property
    def held_count(self) -> int:
        return len(self._held_packets)

    def get_route_delay(self, destination: int) -> float:
        tree = self.routes.get_tree(self._environment.now, tuple(sorted(self._usable_links)), ())
        return tree.get_delay(destination)

    def avoid_satellites(self, satellites: frozenset[int]) -> None:
        if self.routes.avoid_satellites(satellites):
            self.retry_held_packets()

    def choose_lasting_route(self, packet: Packet) -> tuple[Link, float] | None:
        """Route a new packet as forward_packet would. Return its link and the route's expiry time."""
        link = self._assign_route(packet, tuple(sorted(self._usable_links)), (BUCKET_S,))
        if link is None:
            return None
        packet.route, packet.hop_count = packet.route[1:], 1
        return link, self.routes.expiry_time

    def forward_packet(self, packet: Packet) -> None:
        if packet.hop_count >= self.max_hop_count or len(packet.failed_links) > MAX_FAILED_LINKS:
            self._counters.dropped_packets += 1
        elif not self._send_packet(packet):
            self._hold_packet(packet)

    def reroute_packet(self, packet: Packet, failed_neighbor: int) -> None:
        if self._is_neighbor_silent(failed_neighbor):
            packet.hop_count += self.max_hop_count // SILENCE_HOP_DIVISOR
        self._discard_route(packet, failed_neighbor)
        self.forward_packet(packet)

    def retry_held_packets(self) -> None:
        self._held_packets = deque(entry for entry in self._held_packets if not self._send_packet(entry[1]))

    def _send_packet(self, packet: Packet) -> bool:
        """Queue the packet on a link. Return False if there is no route."""
        link = self._usable_links.get(packet.destination)
        if link is not None:
            packet.route = (packet.destination,)
        elif packet.route:
            link = self._usable_links.get(packet.route[0])
            if link is None:
                self._discard_route(packet, packet.route[0])
        if packet.is_bulk and (link is None or not link.has_volume(packet.get_charged_bytes())):
            byte_count = packet.get_charged_bytes()
            first_hops = [hop for hop, other in self._usable_links.items() if other.has_volume(byte_count)]
            link = self._assign_route(packet, tuple(sorted(first_hops))) or link
        if link is None:
            link = self._assign_route(packet, tuple(sorted(self._usable_links)))
            if link is None:
                return False
        if packet.is_multipath and _is_congested(link):
            link = self._bypass_congestion(packet) or link
        packet.route = packet.route[1:]
        packet.hop_count += 1
        if packet.is_bulk:
            link.bulk_queue.add_packet(packet)
        else:
            link.channel.send_packet(packet)
        return True

    def _bypass_congestion(self, packet: Packet) -> Link | None:
        """Give the packet a route that starts on a link without congestion, if there is one."""
        if len(packet.failed_links) >= MAX_BYPASSED_LINKS:
            return None
        byte_count, links = packet.get_charged_bytes(), self._usable_links.items()
        first_hops = [hop for hop, link in links if not _is_congested(link) and link.has_volume(byte_count)]
        return self._assign_route(packet, tuple(sorted(first_hops)), (BUCKET_S,))

    def _discard_route(self, packet: Packet, failed_neighbor: int) -> None:
        self._counters.rerouted_packets += 1
        packet.route = ()
        _add_failed_links(packet, (get_link_key(self._environment.node_id, failed_neighbor),))
        is_relay = failed_neighbor != packet.destination
        if is_relay and not packet.is_second_attempt and self._is_neighbor_silent(failed_neighbor):
            # It has probably failed, and a detour through another of its links would time out too.
            _add_failed_links(packet, (get_link_key(failed_neighbor, failed_neighbor),))

    def _assign_route(
        self,
        packet: Packet,
        first_hops: tuple[int, ...],
        buckets_s: tuple[float, ...] = (BUCKET_S, SHORT_BUCKET_S),
    ) -> Link | None:
        """Give the packet the shortest route through one of first_hops, and return its first link."""
        if not first_hops or (
            self.routes.is_avoided(packet.destination) and packet.destination not in first_hops
        ):
            return None
        # The only way out of a polar dead end may be a link that has just begun or will soon end.
        for bucket_s in buckets_s:
            tree = self.routes.get_tree(
                self._environment.now, first_hops, packet.failed_links, bucket_s, packet.is_bulk
            )
            route = tree.get_route(packet.destination)
            if route:
                break
        if not route and packet.source in self._stations and packet.source != self._environment.node_id:
            # This satellite is cut off from the destination, but another link of the station may not be.
            route = tree.get_route(packet.source)
            route = route if len(route) <= MAX_RETURN_HOP_COUNT else ()
        if not route:
            return None
        packet.route = route
        _add_failed_links(packet, tree.own_failed_links)
        return self._usable_links[route[0]]

    def _hold_packet(self, packet: Packet) -> None:
        if len(self._held_packets) >= MAX_HELD_PACKETS:
            self._held_packets.popleft()
            self._counters.dropped_packets += 1
        self._held_packets.append((self._environment.now + HOLD_TIMEOUT_S, packet))
        if not self._has_hold_timer:
            self._expire_held_packets(self._environment.now)

    def _expire_held_packets(self, time: float) -> None:
        while self._held_packets and self._held_packets[0][0] <= time:
            _, packet = self._held_packets.popleft()
            is_exhausted = packet.is_second_attempt
            # A link that the packet found unusable may have returned since, so it starts over once.
            packet.failed_links, packet.is_second_attempt = (), True
            if is_exhausted or not self._send_packet(packet):
                self._counters.dropped_packets += 1
        self._has_hold_timer = bool(self._held_packets)
        if self._has_hold_timer:
            expiry_time = self._held_packets[0][0]
            self._environment.call_at(expiry_time, self._expire_held_packets, expiry_time)


def _is_congested(link: Link) -> bool:
    return link.bulk_queue.packet_count >= CONGESTED_PACKET_COUNT


def _add_failed_links(packet: Packet, keys: tuple[int, ...]) -> None:
    if keys:
        # Sorted, so that equal sets share one cached route tree.
        packet.failed_links = tuple(sorted({*packet.failed_links, *keys}))
