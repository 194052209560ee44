"""The low-priority queue of one link."""

from collections import deque
from typing import Final

from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.channel import Channel
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet

MAX_QUEUED_PACKETS: Final = 256


class BulkQueue:
    """Sends one packet whenever the link is idle, so other traffic waits for at most one bulk frame."""

    def __init__(self, environment: Environment, channel: Channel, counters: RoutingCounters) -> None:
        self.byte_count = 0
        """The charged size of the waiting packets."""
        self._environment = environment
        self._channel = channel
        self._counters = counters
        self._packets: deque[Packet] = deque()
        self._has_timer = False

    @property
    def packet_count(self) -> int:
        return len(self._packets)

    def add_packet(self, packet: Packet) -> None:
        if len(self._packets) >= MAX_QUEUED_PACKETS:
            self._counters.dropped_packets += 1
            return
        self._packets.append(packet)
        self._set_byte_count(self.byte_count + packet.get_charged_bytes())
        if not self._has_timer:
            self._send_if_idle(self._environment.now)

    def take_packets(self) -> list[Packet]:
        packets = list(self._packets)
        self._packets.clear()
        self._set_byte_count(0)
        return packets

    def _set_byte_count(self, byte_count: int) -> None:
        self._channel.state.queued_bulk_bytes = self.byte_count = byte_count

    def _send_if_idle(self, time: float) -> None:
        if self._packets and self._channel.idle_time <= time:
            packet = self._packets.popleft()
            self._set_byte_count(self.byte_count - packet.get_charged_bytes())
            self._channel.send_packet(packet)
        self._has_timer = bool(self._packets)
        if self._has_timer:
            idle_time = max(self._channel.idle_time, self._environment.now)
            self._environment.call_at(idle_time, self._send_if_idle, idle_time)
