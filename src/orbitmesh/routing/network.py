"""A node's message interface to all other nodes."""

import ctypes
from array import array
from collections.abc import Callable, Iterable, Mapping
from math import inf
from typing import Any, Final, TypeVar

import msgspec

from orbitmesh.pointers import get_address
from orbitmesh.protocol.codec import decode_message, encode_message
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.message import Bundle, LazyMessage, Message, MessageBatch
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.worker_messages import ActiveWorkers
from orbitmesh.routing import route_repair
from orbitmesh.routing.channel import RoutinePacketSender
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.forwarder import Forwarder
from orbitmesh.routing.frames import Packet, decode_packet, encode_packet
from orbitmesh.routing.ground_batches import GroundBatches
from orbitmesh.routing.link import Link
from orbitmesh.routing.link_functions import compile_link_functions
from orbitmesh.routing.relay import ChannelTable
from orbitmesh.routing.route_cache import RouteCache

MessageType = TypeVar("MessageType", bound=Message)
DECODE_ERRORS: Final = (msgspec.DecodeError, UnicodeDecodeError)
_MAX_GROWTH_BYTES: Final[int] = route_repair.MAX_GROWTH_BYTES


class Network:
    """Delivery is reliable hop by hop and best effort end to end.

    A message may be lost or reordered, and may arrive twice when a link on its route fails.
    """

    def __init__(self, environment: Environment, context: NodeContext) -> None:
        self._environment = environment
        self._context = context
        self._costs = context.costs
        self._repeats_chunks: bool = context.costs.should_repeat_chunks()
        self._node_id = environment.node_id
        self._source_id = context.nodes.get_station(environment.node_id)
        """The source of this node's packets. Satellites know no subprocess of a station."""
        self._node_count = context.nodes.stores.stop
        self._satellite_count = len(context.nodes.satellites)
        self._counters = RoutingCounters()
        self._links: dict[int, Link] = {}
        self._usable_links: dict[int, Link] = {}
        self._forwarder = Forwarder(
            environment, context, self._usable_links, self.is_neighbor_silent, self._counters
        )
        self.dead_satellites = context.nodes.dead_satellites
        self._silent_satellites: frozenset[int] = frozenset()
        self.route_cache: Final = RouteCache()
        self._functions = compile_link_functions()
        self._channel_links: dict[int, Link] = {}
        """By the address of their channel."""
        self._channel_addresses = array("q")
        self._table: Any = ChannelTable(self._node_id, self._node_count, self._forwarder.max_hop_count)
        self._table.search = self._forwarder.routes.search_address
        self._table_address: int = ctypes.addressof(self._table)
        self._relay_buffer = bytearray(1)
        self._relay_address = 0
        self._send_routine_packet: RoutinePacketSender | None = None
        self._message_handlers: dict[type[Message], list[Callable[[int, Any], None]]] = {}
        self._link_handlers: list[Callable[[int, bool], None]] = []
        self.send_observer: Callable[[int, Message], None] | None = None
        """For the simulator, which sees each destination and message of send."""
        self.intercept_payload: Callable[[bytes], bool] | None = None
        """For the simulator, which sees each payload for this node first, and returns True to take it."""
        self._batches = GroundBatches(environment, len(context.nodes.stations) - 1)
        self.relay_station: int | None = None
        """While set, this station's messages to satellites go up there. They must have no tensors."""
        self._active_workers: dict[int, tuple[int, ...]] = {}
        """By station."""
        self.subscribe(ActiveWorkers, self._record_active_workers)
        self.subscribe(Bundle, self._unpack_bundle)
        self.subscribe(MessageBatch, self._unpack_batch)

    def subscribe(self, message_type: type[MessageType], handler: Callable[[int, MessageType], None]) -> None:
        """Call handler(source, message) for each received message of exactly this type."""
        self._message_handlers.setdefault(message_type, []).append(handler)

    def subscribe_link_changes(self, handler: Callable[[int, bool], None]) -> None:
        """Call handler(neighbor, is_usable) whenever is_link_usable(neighbor) changes."""
        self._link_handlers.append(handler)

    def send(
        self,
        destination: int,
        message: Message,
        is_bulk: bool = False,
        is_repeated: bool = False,
        is_lazy: bool = False,
        is_multipath: bool = False,
    ) -> None:
        """Send a message. A bulk message uses only idle link time, and should be under 512 KiB charged.

        is_repeated suits a small message that a token waits for (Packet.is_repeated). is_lazy treats
        the message as a LazyMessage, and between ground nodes lets it wait for a batch. is_multipath lets
        a bulk message go around congested links, at the price of more hops and more reordering.
        """
        if self.send_observer is not None:
            self.send_observer(destination, message)
        if destination == self._node_id:
            self._environment.call_at(self._environment.now, self._dispatch_message, destination, message)
            return
        payload = encode_message(message)
        if self._is_terrestrial(destination):
            self._batches.send_payload(destination, payload, is_lazy)
            return
        if self.relay_station is not None:
            self.send(self.relay_station, Bundle({destination: payload}))
            return
        extra_bytes = message.get_extra_bytes(self._costs)
        is_lazy = is_lazy or is_bulk or isinstance(message, LazyMessage)
        is_repeated = is_repeated or (self._repeats_chunks and isinstance(message, PrefillChunk))
        packet = Packet(self._source_id, destination, payload, extra_bytes, is_bulk, is_lazy, is_repeated)
        packet.is_multipath = is_bulk and is_multipath
        self._send_packet(packet)

    def send_at(
        self, neighbor: int, message: Message, extra_bytes: int, ready_time: float, is_lazy: bool = False
    ) -> None:
        """Reserve the link to neighbor, which must be usable, for a message that leaves at ready_time.

        extra_bytes is the result of message.get_extra_bytes, which the caller may have cached.
        """
        packet = Packet(self._node_id, neighbor, encode_message(message), extra_bytes, is_lazy=is_lazy)
        self._usable_links[neighbor].channel.send_packet(packet, ready_time)

    def send_to_stations(self, message: Message) -> None:
        """Send a message to all other processes that serve streams, in their next batches."""
        self.send_to_nodes(self.list_stream_processes(), message)

    def send_to_nodes(self, nodes: Iterable[int], message: Message) -> None:
        """Send a message to each of the ground nodes except this one, in their next batches."""
        for node in nodes:
            if node != self._node_id:
                self.send(node, message, is_lazy=True)

    def list_stream_processes(self) -> list[int]:
        """Return the stations, and their workers that are known to run."""
        workers = [worker for workers in self._active_workers.values() for worker in workers]
        return [*self._context.nodes.stations, *workers]

    def list_siblings(self) -> list[int]:
        """Return the other processes of this station that serve streams."""
        processes = [self._source_id, *self._active_workers.get(self._source_id, ())]
        return [node for node in processes if node != self._node_id]

    def create_run_id(self) -> int:
        return self._environment.random.getrandbits(62)

    def send_bundle(self, messages: Mapping[int, Message]) -> None:
        """Send messages without tensors to a group of nearby satellites, with one packet for the long route.

        All are lost if the nearest satellite has failed, so a retry should use send.
        """
        payloads = {destination: encode_message(message) for destination, message in messages.items()}
        if sum(map(len, payloads.values())) <= self._costs.frame_payload_bytes:
            self.send(min(payloads, key=self.get_route_delay), Bundle(payloads))
        else:
            for destination, message in messages.items():
                self.send(destination, message)

    def count_malformed_message(self) -> None:
        """Count a message that a handler dropped because its sizes or indexes are wrong."""
        self._counters.malformed_frames += 1

    @property
    def has_usable_link(self) -> bool:
        return bool(self._usable_links)

    def is_link_usable(self, neighbor: int) -> bool:
        """Return whether the link is up, acknowledges frames and is not about to end by schedule."""
        return neighbor in self._usable_links

    def list_usable_neighbors(self) -> list[int]:
        return sorted(self._usable_links)

    def avoid_satellites(self, satellites: frozenset[int]) -> None:
        """Use no link of satellites, or of the dead ones, in new routes until the next call."""
        self._silent_satellites = satellites
        self.route_cache.clear()
        self._forwarder.avoid_satellites(satellites | self.dead_satellites)

    def set_dead_satellites(self, satellites: frozenset[int]) -> None:
        self.dead_satellites = satellites
        self.avoid_satellites(self._silent_satellites)

    def is_neighbor_silent(self, neighbor: int) -> bool:
        """Return whether the link is up but the neighbor does not acknowledge frames."""
        link = self._links.get(neighbor)
        return link is not None and link.is_up and link.channel.is_silent

    def get_route_delay(self, destination: int) -> float:
        """Return the propagation delay of the route that a message would start on, or inf."""
        if destination == self._node_id or self._is_terrestrial(destination):
            return 0.0
        if destination in self._usable_links:
            return self._context.contact_plan.get_delay(self._node_id, destination, self._environment.now)
        return self._forwarder.get_route_delay(destination)

    def get_status(self) -> dict[str, Any]:
        return self._counters.get_totals([link.channel.state for link in self._links.values()]) | {
            "usable_link_count": len(self._usable_links),
            "silent_neighbor_count": sum(map(self.is_neighbor_silent, self._links)),
            "held_packet_count": self._forwarder.held_count,
            "queued_bulk_bytes": sum(link.bulk_queue.byte_count for link in self._usable_links.values()),
        }

    def delegate_link_layer(self, send_routine_packet: RoutinePacketSender) -> int:
        """Set no timers for the link layer, and return the address of the ChannelTable.

        The driver then watches the channels' deadlines. It may accept frames, send acknowledgements and relay
        packets with the compiled functions. It calls deliver_payload for this node's packets among those,
        and handle_deadlines for any other deadline.
        """
        self._send_routine_packet = send_routine_packet
        for link in self._links.values():
            link.channel.send_routine_packet = send_routine_packet
        return self._table_address

    def cache_route(self, destination: int) -> None:
        """Add the route that send would give a PrefillChunk to route_cache, if there is one."""
        packet = Packet(self._node_id, destination, b"", 0, is_lazy=True, is_repeated=self._repeats_chunks)
        link = self._usable_links.get(destination)
        route = self._forwarder.choose_lasting_route(packet) if link is None else (link, inf)
        if route is not None:
            self.route_cache.add_route(destination, route[1], route[0].channel.address, encode_packet(packet))

    def handle_deadlines(self) -> None:
        for link in list(self._links.values()):
            link.bulk_queue.send_if_idle(self._environment.now)
            link.channel.handle_deadlines(self._environment.now)

    def handle_frame(self, neighbor: int, frame: bytes) -> None:
        offset: int = self._functions.locate_packet(frame)
        if offset < 0:
            self._counters.malformed_frames += 1
            return
        if not self._get_link(neighbor).channel.receive_frame(frame, offset):
            return
        packet = decode_packet(frame, offset)
        source, destination = packet.source, packet.destination
        if source >= self._node_count or destination >= self._node_count:
            self._counters.malformed_frames += 1
        elif destination == self._node_id:
            self.deliver_payload(source, packet.payload)
        elif self._node_id < self._satellite_count or source == self._node_id:
            self._relay_packet(packet, frame, offset)
        else:
            self._counters.dropped_packets += 1

    def deliver_payload(self, source: int, payload: bytes) -> None:
        if self.intercept_payload is not None and self.intercept_payload(payload):
            return
        try:
            message = decode_message(payload)
        except DECODE_ERRORS:
            self._counters.malformed_frames += 1
            return
        self._receive_message(source, message, payload)

    def handle_terrestrial(self, source: int, payload: bytes) -> None:
        self.deliver_payload(source, payload)

    def handle_link_change(self, neighbor: int, is_up: bool) -> None:
        self._get_link(neighbor).set_up(is_up)

    def _send_packet(self, packet: Packet) -> None:
        link = self._usable_links.get(packet.destination)
        if link is None or packet.is_bulk:
            self._forwarder.forward_packet(packet)
        else:
            link.channel.send_packet(packet)

    def _receive_message(self, source: int, message: Message, payload: bytes) -> None:
        self._dispatch_message(source, message)

    def _record_active_workers(self, station: int, message: ActiveWorkers) -> None:
        self._active_workers[station] = message.workers

    def _relay_packet(self, packet: Packet, frame: bytes, offset: int) -> None:
        now = self._environment.now
        if len(frame) + _MAX_GROWTH_BYTES > len(self._relay_buffer):
            self._relay_buffer = bytearray(len(frame) + _MAX_GROWTH_BYTES)
            self._relay_address = get_address(self._relay_buffer)
        channel: int = self._functions.choose_next_channel(self._table_address, frame, offset, now)
        if not channel and (frame := self._repair_route(frame, offset, now)):
            self._counters.rerouted_packets += 1
            packet = decode_packet(frame, offset)
            channel = self._functions.choose_next_channel(self._table_address, frame, offset, now)
        if not channel:
            self._counters.relayed_packets += 1
            self._forwarder.forward_packet(packet)
            return
        size: int = self._functions.write_relayed_packet(channel, frame, offset, self._relay_address)
        data = bytes(self._relay_buffer[:size])
        link = self._channel_links[channel]
        if packet.is_bulk and not self._functions.can_skip_bulk_queue(channel, now):
            link.bulk_queue.queue_packet(data)
        else:
            link.channel.send_encoded_packet(packet, data)

    def _repair_route(self, frame: bytes, offset: int, now: float) -> bytes:
        """Return the frame with a repaired route, or b""."""
        self._forwarder.routes.cache_link_delays(now)
        size: int = self._functions.repair_route(self._table_address, frame, offset, now, self._relay_address)
        return bytes(self._relay_buffer[:size])

    def _unpack_bundle(self, source: int, bundle: Bundle) -> None:
        source = source if source < self._satellite_count else self._context.nodes.get_station(source)
        for destination, payload in bundle.payloads.items():
            if destination == self._node_id:
                self.deliver_payload(source, payload)
            else:
                self._forwarder.forward_packet(Packet(source, destination, payload, 0, is_lazy=True))

    def _unpack_batch(self, source: int, batch: MessageBatch) -> None:
        for payload in batch.payloads:
            self.deliver_payload(source, payload)

    def _is_terrestrial(self, destination: int) -> bool:
        return self._node_id >= self._satellite_count and destination >= self._satellite_count

    def _get_link(self, neighbor: int) -> Link:
        link = self._links.get(neighbor)
        if link is None:
            link = Link(self._environment, self._context, neighbor, self._counters, self._handle_link_state)
            self._links[neighbor] = link
            link.channel.send_routine_packet = self._send_routine_packet
            self._channel_links[link.channel.address] = link
            self._channel_addresses.append(link.channel.address)
            self._table.channels, self._table.channel_count = self._channel_addresses.buffer_info()
        return link

    def _handle_link_state(self, link: Link, undelivered_packets: list[Packet]) -> None:
        neighbor, is_usable = link.neighbor, link.is_usable
        was_usable = neighbor in self._usable_links
        if is_usable != was_usable:
            self.route_cache.clear()
        if is_usable:
            self._usable_links[neighbor] = link
            self._forwarder.retry_held_packets()
        else:
            self._usable_links.pop(neighbor, None)
        for packet in undelivered_packets:
            self._forwarder.reroute_packet(packet, neighbor)
        if is_usable != was_usable:
            for handler in self._link_handlers:
                handler(neighbor, is_usable)

    def _dispatch_message(self, source: int, message: Message) -> None:
        handlers = self._message_handlers.get(type(message))
        if handlers is not None:
            for handler in handlers:
                handler(source, message)
