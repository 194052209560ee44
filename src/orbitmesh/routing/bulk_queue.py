"""The low-priority queue of one link."""

from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.channel import Channel
from orbitmesh.routing.channel_state import read_packet
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet, decode_packet, encode_packet
from orbitmesh.routing.link_functions import compile_link_functions


class BulkQueue:
    """Sends one packet whenever the link is idle, so other traffic waits for at most one bulk frame."""

    def __init__(self, environment: Environment, channel: Channel, counters: RoutingCounters) -> None:
        self._environment = environment
        self._channel = channel
        self._counters = counters
        self._functions = compile_link_functions()
        self._has_timer = False

    @property
    def packet_count(self) -> int:
        packet_count: int = self._channel.state.bulk_packet_count
        return packet_count

    @property
    def byte_count(self) -> int:
        """The charged size of the waiting packets."""
        byte_count: int = self._channel.state.queued_bulk_bytes
        return byte_count

    def add_packet(self, packet: Packet) -> None:
        if self._channel.idle_time <= self._environment.now and not self._channel.state.first_bulk_packet:
            self._channel.send_packet(packet)
        else:
            self.queue_packet(encode_packet(packet))

    def queue_packet(self, data: bytes) -> None:
        if not self._functions.queue_bulk_packet(self._channel.address, data):
            self._counters.dropped_packets += 1
        self._start_timer()

    def take_packets(self) -> list[Packet]:
        return [self._pop_packet() for _ in range(self._channel.state.bulk_packet_count)]

    def send_if_idle(self, time: float) -> None:
        if self._channel.state.first_bulk_packet and self._channel.idle_time <= time:
            self._channel.send_packet(self._pop_packet())

    def _pop_packet(self) -> Packet:
        packet = decode_packet(read_packet(self._channel.state.first_bulk_packet))
        self._functions.remove_bulk_packet(self._channel.address)
        return packet

    def _start_timer(self) -> None:
        """A driver that sends routine packets also watches this queue."""
        channel = self._channel
        if not self._has_timer and channel.send_routine_packet is None and channel.state.first_bulk_packet:
            self._has_timer, idle_time = True, max(channel.idle_time, self._environment.now)
            self._environment.call_at(idle_time, self._handle_timer, idle_time)

    def _handle_timer(self, time: float) -> None:
        self._has_timer = False
        self.send_if_idle(time)
        self._start_timer()
