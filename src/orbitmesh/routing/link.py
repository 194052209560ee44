"""The state of the link to one neighbor."""

from collections.abc import Callable
from math import inf
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.bulk_queue import BulkQueue
from orbitmesh.routing.channel import Channel
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet
from orbitmesh.routing.relay import BULK_GAP_BYTES

CLOSING_MARGIN_S: Final = 0.1
"""No new packet enters a link this long before its scheduled end, so those in flight are acknowledged."""
SCHEDULE_RECHECK_S: Final = 1.0


class Link:
    """A link is usable while it is up, its neighbor is not silent and its contact is not about to end."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        neighbor: int,
        counters: RoutingCounters,
        handle_change: Callable[["Link", list[Packet]], None],
    ) -> None:
        """handle_change receives the link, and the packets that it can no longer deliver."""
        self.neighbor = neighbor
        self.is_up = False
        self.channel = Channel(environment, context, neighbor, counters, self._handle_state_change)
        self.bulk_queue = BulkQueue(environment, self.channel, counters)
        self._environment = environment
        self._context = context
        self._handle_change = handle_change
        self._is_ground = max(neighbor, environment.node_id) in context.nodes.stations
        self._is_closing = False
        self._closing_time = -inf
        """A lower bound, from the last look at the schedule."""
        self._schedule_timer: Cancellable | None = None

    @property
    def is_usable(self) -> bool:
        return self.is_up and not self._is_closing and not self.channel.is_silent

    def set_up(self, is_up: bool) -> None:
        self.is_up = is_up
        if self._schedule_timer is not None:
            self._schedule_timer.cancel()
        if is_up:
            self._check_schedule()
        else:
            self._handle_state_change()

    def has_volume(self, byte_count: int) -> bool:
        """Return whether byte_count bytes leave, after the bulk queue, before the contact closes."""
        start_time = max(self._environment.now, self.channel.idle_time)
        gap_bytes = BULK_GAP_BYTES * (self.bulk_queue.packet_count + 1)
        queued_bytes = self.bulk_queue.byte_count + byte_count + gap_bytes
        duration_s = self._context.costs.get_transmission_time(queued_bytes, self._is_ground)
        end_time: float = start_time + duration_s
        return end_time <= self._closing_time or end_time <= self._get_contact_end() - CLOSING_MARGIN_S

    def _get_contact_end(self) -> float:
        environment = self._environment
        return self._context.contact_plan.get_contact_end(environment.node_id, self.neighbor, environment.now)

    def _check_schedule(self) -> None:
        now = self._environment.now
        end_time = self._get_contact_end()
        # A link that is up outside its schedule means that this node's clock is wrong. It stays usable.
        # The factor 2 keeps rounding from rescheduling this check for the current instant.
        self._is_closing = now < end_time <= now + 2 * CLOSING_MARGIN_S
        self.channel.state.closing_time = self._closing_time = end_time - CLOSING_MARGIN_S
        if end_time < inf:
            is_open = end_time > now and not self._is_closing
            check_time = end_time - CLOSING_MARGIN_S if is_open else now + SCHEDULE_RECHECK_S
            self._schedule_timer = self._environment.call_at(check_time, self._check_schedule)
        self._handle_state_change()

    def _handle_state_change(self) -> None:
        packets = []
        if not self.is_up or self.channel.is_silent:
            for ready_time, packet in self.channel.take_unacknowledged():
                if ready_time > self._environment.now:
                    self._environment.call_at(ready_time, self._handle_change, self, [packet])
                else:
                    packets.append(packet)
            if self.is_up:
                self.channel.start_probing()
        self.channel.state.is_usable = self.is_usable
        if not self.is_usable:
            packets += self.bulk_queue.take_packets()
        self._handle_change(self, packets)
